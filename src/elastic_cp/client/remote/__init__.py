"""What travels between a gateway and its clients."""
