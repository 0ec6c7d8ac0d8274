"""A native library is used only with the sources that it was built from."""

import os
import shutil
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest

import elastic_cp
from elastic_cp.model.sparse_rows import SparseRows
from elastic_cp.tensor.bindings import call
from elastic_cp.tensor.labelling.labels import Labels


@pytest.mark.parametrize("changed", [None, "builder.c", "radix.h"])
def test_a_library_from_other_sources_is_refused(tmp_path, changed):
    package = shutil.copytree(Path(elastic_cp.__file__).parent, tmp_path / "elastic_cp")
    if changed:
        with open(package / "tensor/native/blocks" / changed, "a") as source:
            source.write("int one_more_argument;\n")
    code = "from elastic_cp import libraries; libraries.load('tensor', 'blocks')"
    environment = os.environ | {"PYTHONPATH": str(tmp_path)}
    done = subprocess.run([sys.executable, "-c", code], env=environment, capture_output=True, text=True)
    assert (done.returncode, "reinstall elastic-cp" in done.stderr) == ((1, True) if changed else (0, False))


def test_an_output_that_had_to_be_copied_is_an_error():
    labels, hashes = Labels(np.arange(1, 5)), np.zeros(8, np.uint64)
    with pytest.raises(ValueError, match="strided"):
        call("labels_hash", labels.pointer(), hashes[::2])


@pytest.mark.parametrize(("rank", "pattern", "values"), [(3, 0b111, 2), (3, 0b1001, 2), (40, 1, 1)])
def test_sparse_rows_whose_values_do_not_fit_their_patterns_are_refused(rank, pattern, values):
    with pytest.raises(ValueError, match="do not fit"):
        SparseRows(rank, np.array([[pattern]], np.uint32), np.ones(values, np.float32))
