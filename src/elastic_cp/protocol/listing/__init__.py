"""Which files are the input, and which machines can read each."""
