"""The folders of a dataset that its backup needs. A node's disk names them without loading numpy."""

KEPT = "kept"
"""Has a file for each `keep-files` in force, while the dataset is whole. It goes before any other file."""
RECORDS = "records"
"""Has the saved copies of a dataset's record."""
