"""What a table's columns mean, and how their cells become labels and values."""
