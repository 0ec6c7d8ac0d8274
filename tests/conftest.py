import os

# As in a node. Tests that fit in one process would otherwise have BLAS threads fight over a busy machine.
os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
# No test may ask a cloud's metadata service for keys or a region.
os.environ["AWS_EC2_METADATA_DISABLED"] = "true"
# Nor may a machine record its disks in the real home folder.
os.environ["XDG_STATE_HOME"] = os.devnull


def pytest_collection_modifyitems(items):
    """The longest test goes first. Started late, it would keep one worker busy for minutes after the rest."""
    items.sort(key=lambda item: item.path.name != "test_forgeries.py")
