"""A copy of a finished result without some of its modes, made without a cluster."""

import os
import shutil
from pathlib import Path

from msgspec.structs import replace

from elastic_cp.client.results.changes import with_own_calendar
from elastic_cp.client.results.folder import ResultFolder, previous_file
from elastic_cp.client.results.privacy import why_hidden
from elastic_cp.client.results.spread import spread_of
from elastic_cp.client.results.staging import staged
from elastic_cp.client.results.summary import Summary
from elastic_cp.client.results.synced import written
from elastic_cp.errors import InputError


def strip(result: ResultFolder, out: str | os.PathLike[str], omit: list[str], overwrite: bool) -> Summary:
    """Only what is known to be harmless is copied: not a report, which may show any mode."""
    for mode in omit:
        result.mode_index(mode)
    omit = omit or [mode for mode in result.modes if why_hidden(result, mode)]
    kept = [mode for mode in result.exported_modes if mode not in omit]
    if not kept:
        raise InputError(
            f"no mode of {result.location} would be left; name those to leave out with --omit-mode"
        )
    spread = {mode: found for mode in result.modes if (found := spread_of(result, mode))}
    with staged(out, overwrite) as staging:
        for mode in kept:
            result.labels(mode)  # Refuses a damaged factor.
            for path in filter(Path.exists, [*result.files(mode), previous_file(result.path, mode)]):
                copy = staging / "result" / path.relative_to(result.path)
                copy.parent.mkdir(parents=True, exist_ok=True)
                with path.open("rb") as original, written(copy) as file:
                    shutil.copyfileobj(original, file)
        result.summary.check_unchanged(result.path)
        omitted = [mode for mode in result.modes if mode not in kept]
        replace(result.summary, spread=spread).without(omitted).write(staging / "result")
        with_own_calendar(ResultFolder(staging / "result")).write(staging / "result")
        return Summary.read(staging / "result")
