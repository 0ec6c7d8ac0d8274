"""Losses of a whole model: the baselines, the zeros' term, and an independent recomputation."""
