"""From files to blocks: readers, labels, the grid, and the generator."""
