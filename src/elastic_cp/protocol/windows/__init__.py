"""Reading a dataset: finding the files of a window, and opening blocks from their tiles."""
