"""The checks of `--fix` that need no cluster."""

from collections.abc import Mapping
from typing import Any

from elastic_cp.client.results.folder import ResultFolder
from elastic_cp.errors import InputError


def modes_to_fix(earlier: ResultFolder | None, options: Mapping[str, Any]) -> list[str] | None:
    """By the names that the earlier result gives them."""
    if not (named := options.get("fix")):
        return None
    if earlier is None:
        raise InputError("--fix holds modes of an earlier result still, so it needs --warm-start")
    modes = {earlier.summary.names.called(name) or name for name in named}
    for mode in modes:
        earlier.files(mode)
    tuned = [name for name in ("grid", "period", "batch") if options.get(name)]
    tuned += ["method"] * (options.get("method") in ("tied", "average"))
    tuned += ["partition"] * (options.get("partition") == "ranges")
    if tuned:
        raise InputError(f"--fix chooses its own blocks and steps, so it cannot go with --{tuned[0]}")
    return sorted(modes)
