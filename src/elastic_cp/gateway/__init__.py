"""The server through which people use a cluster without its keys. docs/gateway.md describes it."""
