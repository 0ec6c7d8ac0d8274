"""How well a model predicts what its rows were not fitted to, and rows for new slices."""
