"""Generalized CP decompositions of huge sparse tensors, by elastic averaging on a cluster."""
