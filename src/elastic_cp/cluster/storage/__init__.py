"""Durable files, and a node's folder."""
