"""Builds each folder `src/elastic_cp/<package>/native/<name>/` into the library `<package>/_<name>`."""

from pathlib import Path

from setuptools import Extension, setup

setup(
    ext_modules=[
        Extension(
            f"elastic_cp.{folder.parents[1].name}._{folder.name}",
            sources=sorted(map(str, folder.glob("*.c"))),
            depends=sorted(map(str, folder.parent.rglob("*.h"))),
            extra_compile_args=["-O3", "-g0", "-std=gnu11", "-fno-math-errno", "-Wno-psabi"],
            libraries=["m"],
        )
        for folder in sorted(Path("src/elastic_cp").glob("*/native/*"))
        if any(folder.glob("*.c"))
    ],
    options={"build_ext": {"parallel": 4}},
)
