"""A result that is copied, or sent to another process, outlives the original."""

import copy
import gc
import pickle
import subprocess
import sys

import numpy as np
import pytest

from elastic_cp import InputError, fit
from tests.cli.running import TAP_MODES, taps


@pytest.mark.parametrize("copied", [copy.copy, copy.deepcopy, lambda each: pickle.loads(pickle.dumps(each))])
def test_temporary_files_last_as_long_as_any_copy(cluster, copied):
    result = fit(taps(), 3, modes=TAP_MODES, cluster=cluster)
    cells = {mode: result.labels(mode)[:2] for mode in result.modes}
    predicted, twin = result.predict(cells), copied(result)
    paths = result.path, twin.path
    del result
    gc.collect()
    assert twin.matrix("fare").shape == (2, 3) and np.array_equal(twin.predict(cells), predicted)
    del twin
    gc.collect()
    assert not any(path.exists() for path in paths)


def test_a_result_outlives_the_process_that_fitted_it(cluster):
    program = f"""
import pickle, sys, elastic_cp
rows = {{"card": [1, 2, 2], "stop": ["a", "a", "b"]}}
pickle.dump(elastic_cp.fit(rows, 1, cluster={str(cluster.config.path)!r}), sys.stdout.buffer)
"""
    result = pickle.loads(subprocess.check_output([sys.executable, "-c", program]))
    assert result.labels("stop").to_pylist() == ["a", "b"]


def test_a_kept_result_is_sent_by_its_path_and_never_mixed_with_a_replacement(cluster, tmp_path):
    sent = pickle.dumps(fit(taps(), 2, tmp_path / "out", modes=TAP_MODES, cluster=cluster))
    assert pickle.loads(sent).path == tmp_path / "out"
    fit(taps(1), 2, tmp_path / "out", modes=TAP_MODES, cluster=cluster, overwrite=True)
    with pytest.raises(InputError, match="overwritten"):
        pickle.loads(sent)
