"""Names each native library after its sources, so that one which was built from others is never loaded.

`setup.py` runs this file too, before any dependency is installed.
"""

import hashlib
from pathlib import Path


def by_folder(package: Path) -> dict[Path, str]:
    """For each folder `<subpackage>/native/<name>/`, the module that is built from it."""
    names = {}
    for folder in sorted({source.parent for source in package.glob("*/native/*/*.c")}):
        digest = hashlib.sha256()
        for source in sorted([*folder.glob("*.c"), *folder.parent.rglob("*.h")]):
            digest.update(source.read_bytes())
        names[folder] = f"elastic_cp.{folder.parents[1].name}._{folder.name}_{digest.hexdigest()[:12]}"
    return names
