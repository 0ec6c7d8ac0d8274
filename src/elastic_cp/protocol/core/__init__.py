"""What every role builds on: ports, messages, records, and calls to peers."""
