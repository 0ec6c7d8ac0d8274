"""The mathematics. It does no I/O. Start reading at `control/controller.py`, which has a fit's whole route.

search/      finds the components, by many cheap fits to samples
control/     orders the steps of training, and decides when it has converged
training/    a worker's period on its block, and an owner's step on the center
solvers/     the local steps of every loss but Poisson, which has `kernel.py`
scoring/     the loss of a whole model
prediction/  how well it predicts what it was not fitted to
"""
