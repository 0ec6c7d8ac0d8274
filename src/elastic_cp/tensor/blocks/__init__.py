"""From tiles to a block that can be trained on."""
