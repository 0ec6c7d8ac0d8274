"""Drops, erasures and unloads: their guards, and the receipts by which an erasure outlasts a restore."""
