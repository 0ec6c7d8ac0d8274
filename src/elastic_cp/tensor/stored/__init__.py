"""The tiles of a dataset: their files, changing them, and opening a window of them."""
