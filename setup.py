"""Builds each folder `src/elastic_cp/<package>/native/<name>/` into a library in `<package>/`."""

import runpy
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from setuptools import Extension, setup
from setuptools.command.build_ext import build_ext

PACKAGE = Path("src/elastic_cp")
names_by_folder = runpy.run_path(str(PACKAGE / "native_names.py"))["by_folder"]


class BuildSideBySide(build_ext):
    """setuptools compiles one library's sources in turn."""

    def build_extensions(self) -> None:
        in_turn = self.compiler.compile
        with ThreadPoolExecutor() as pool:

            def side_by_side(sources: list[str], **options: object) -> list[str]:
                return list(pool.map(lambda source: in_turn([source], **options)[0], sources))

            self.compiler.compile = side_by_side
            super().build_extensions()


setup(
    cmdclass={"build_ext": BuildSideBySide},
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
