"""The command that takes people out of exported results."""

from typing import Annotated

import elastic_cp
from elastic_cp.cli import parameters as p
from elastic_cp.cli.arguments import Argument, Exit, Option
from elastic_cp.cli.output import BAD_INPUT, FAILED, answer, answer_json, say
from elastic_cp.errors import ElasticError, InputError, Stalled


def erase(
    result_dirs: Annotated[list[str], Argument(metavar="RESULT_DIR...")],
    labels: p.Labels,
    exact_labels: p.OtherSpellings = False,
    dry_run: Annotated[bool, Option("--dry-run", help="Only say which results hold them.")] = False,
    as_json: p.Json = False,
) -> None:
    """Remove people's labels and rows from results, in place."""
    from elastic_cp.client.api.result_erasure import labels_to_erase

    lists, done = labels_to_erase(p.files_by_mode("--labels", labels)), []
    status = 0
    for folder in result_dirs:
        try:
            done.append(found := elastic_cp.erase(folder, lists, exact_labels=exact_labels, dry_run=dry_run))
        except Stalled:
            raise
        except ElasticError as error:  # The other results need not keep these people meanwhile.
            say(f"error: {error}")
            status = BAD_INPUT if isinstance(error, InputError) else FAILED
            continue
        rows = ", ".join(f"{count:,} of {mode}" for mode, count in found.rows.items())
        rows = rows or ("what an interrupted command left" if found.left_over else "a mention")
        outcome = f"holds {rows}" if dry_run else f"removed {rows}, and any report"
        if not as_json:
            answer(f"{folder}: {outcome if found.had_any else 'holds none of them'}")
    if as_json:
        answer_json(done)
    if status:
        raise Exit(status)
