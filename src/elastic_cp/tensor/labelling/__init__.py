"""The labels of a mode's rows, and their spellings."""
