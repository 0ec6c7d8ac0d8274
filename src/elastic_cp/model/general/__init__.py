"""Local steps for every loss but Poisson, which has a faster kernel of its own.

Start at `replica.py`, which runs a period, and `steps.py`, which says what it asks of a kind of step.

    the kinds of step    choice, multiplicative, newton, squares, log_link, pooled
    what they walk over  chunks, cells, absent, pool
    the center           first_rows, merging, momentum, units, scoring
    before training      poisson_first, or for the Gaussian and Huber losses redrawing and sparing
    after training       settling, for the Gaussian loss
    mathematics          arithmetic, solvers

Throughout, `rows` are rows of the slice mode, and `others` holds the rows of each other mode.
"""
