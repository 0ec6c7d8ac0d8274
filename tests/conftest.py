import os

# As in a node. Tests that fit in one process would otherwise have BLAS threads fight over a busy machine.
os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
