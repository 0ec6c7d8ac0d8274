"""A native library is used only with the sources that it was built from."""

import os
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

import elastic_cp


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
