"""Local steps for every loss but Poisson, which has a faster kernel of its own.

Start at `steps.py`, which says what a replica asks of a kind of step.

    the kinds of step    choice, multiplicative, large_odds, newton, squares, robust, log_link, given
    what they walk over  chunks, cells, absent, large_cells, pool
    mathematics          arithmetic, linear, prior, units, thresholds
    for ill-conditioned patterns   ill-conditioned, ill_conditioned_steps
    under a mask         exposure, lost_squares

Throughout, `rows` are rows of the slice mode, and `others` holds the rows of each other mode.
"""
