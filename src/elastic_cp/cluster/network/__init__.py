"""Calls between processes, over sockets."""
