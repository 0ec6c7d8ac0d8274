"""The jobs that change a dataset: add, drop and erase."""
