"""Assigning ranges of the blocks among nodes, where whole blocks would load them unevenly."""
