"""Builds each folder `src/elastic_cp/<package>/native/<name>/` into a library in `<package>/`."""

import runpy
from pathlib import Path

from setuptools import Extension, setup

PACKAGE = Path("src/elastic_cp")
names_by_folder = runpy.run_path(str(PACKAGE / "native_names.py"))["by_folder"]

setup(
    ext_modules=[
        Extension(
            name,
            sources=sorted(map(str, folder.glob("*.c"))),
            depends=sorted(map(str, folder.parent.rglob("*.h"))),
            extra_compile_args=["-O3", "-g0", "-std=gnu11", "-fno-math-errno", "-Wno-psabi"],
            libraries=["m"],
        )
        for folder, name in names_by_folder(PACKAGE).items()
    ],
    options={"build_ext": {"parallel": 4}},
)
