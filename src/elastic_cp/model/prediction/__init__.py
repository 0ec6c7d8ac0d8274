"""How well a model predicts what its rows were not fitted to."""
