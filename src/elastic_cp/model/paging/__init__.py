"""Arrays whose runs of rows are each in memory or on the node's disk."""
