"""Which nodes are alive, and the connections that are kept ready between them."""
