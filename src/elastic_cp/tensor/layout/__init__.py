"""How a tensor is cut into blocks and ranges, and what those need."""
