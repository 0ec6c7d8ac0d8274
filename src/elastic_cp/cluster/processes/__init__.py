"""Starting a host's nodes, and keeping them running."""
