"""From batches to chunks: each row goes to the block that it belongs to."""
