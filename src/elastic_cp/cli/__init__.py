"""The `elastic-cp` command. Commands import what they need when they run, so that each starts quickly."""

import functools
import io
import itertools
import signal
import sys
from collections.abc import Callable
from pathlib import Path
from typing import Any

import typer

from elastic_cp.cli import (
    analysis,
    assign_command,
    clusters,
    data,
    datasets,
    erase_command,
    fit_commands,
    jobs,
    refresh_command,
    results,
)
from elastic_cp.cli.output import BAD_INPUT, FAILED, STALLED, say, spare_standard_error
from elastic_cp.errors import ElasticError, InputError, Stalled, require_local, require_utf8
from elastic_cp.version import __version__

app = typer.Typer(no_args_is_help=True, add_completion=False, pretty_exceptions_enable=False)

_LISTS = ("--modes", "--key", "--columns", "--missing", "--closed", "--unknown", "--fix", "--by")
_PANELS: dict[str, tuple[Callable[..., None], ...]] = {
    "Fit": (
        fit_commands.demo,
        data.generate,
        data.inspect,
        fit_commands.fit,
        fit_commands.submit,
        refresh_command.refresh,
    ),
    "Results": (
        results.export,
        results.verify,
        results.report,
        assign_command.assign,
        analysis.changes,
        results.anomalies,
        analysis.expected,
        analysis.score,
        analysis.track,
        results.strip,
        erase_command.erase,
    ),
    "Jobs": (
        jobs.status,
        jobs.jobs,
        jobs.versions,
        jobs.wait,
        jobs.logs,
        jobs.trace,
        jobs.cancel,
        jobs.restart,
        jobs.delete,
    ),
    "Clusters": (clusters.node, clusters.dashboard),
}
for panel, commands in _PANELS.items():
    for command in commands:
        app.command(rich_help_panel=panel)(command)
app.add_typer(datasets.app, name="dataset", rich_help_panel="Fit")
app.add_typer(clusters.app, name="cluster", rich_help_panel="Clusters")


def _with_local_paths(command: Callable[..., Any]) -> Callable[..., Any]:
    """Parameters that take a URL are text. In a `Path`, one would become a local folder."""

    @functools.wraps(command)
    def checked(**values: object) -> Any:
        for value in values.values():
            if isinstance(value, Path):
                require_local(value)
        return command(**values)

    return checked


for registered in (each for group in (app, clusters.app, datasets.app) for each in group.registered_commands):
    registered.callback = registered.callback and _with_local_paths(registered.callback)


def _print_version(asked: bool) -> None:
    if asked:
        print(f"elastic-cp {__version__}")
        raise typer.Exit


@app.callback()
def _root(
    version: bool = typer.Option(False, "--version", callback=_print_version, help="Print the version."),
) -> None:
    """Generalized CP decompositions of huge sparse tensors, by elastic averaging on a cluster."""


def _refuse_lists_given_twice(arguments: list[str]) -> None:
    """The last value would win, where other options add up."""
    values: dict[str, str] = {}
    for word, following in itertools.pairwise([*itertools.takewhile("--".__ne__, arguments), ""]):
        option, is_joined, value = word.partition("=")
        value = value if is_joined else following
        if option in _LISTS and values.setdefault(option, value) != value:
            joined = "one file with all the rows" if option == "--unknown" else f"{values[option]},{value}"
            raise InputError(f"{option} is given twice; give it once, as with {joined}")


def main() -> None:
    spare_standard_error()
    # As an exception, a request to stop removes half-written results and temporary clusters on its way.
    for stop in (signal.SIGTERM, signal.SIGHUP):
        if signal.getsignal(stop) != signal.SIG_IGN:  # As under nohup.
            signal.signal(stop, lambda number, _: sys.exit(128 + number))
    if isinstance(sys.stdout, io.TextIOWrapper):
        sys.stdout.reconfigure(errors="backslashreplace")  # A label may not be in the terminal's encoding.
    try:
        for argument in sys.argv[1:]:
            require_utf8(argument)
        _refuse_lists_given_twice(sys.argv[1:])
        app(prog_name="elastic-cp")
    except MemoryError as error:
        say(f"error: out of memory ({error})" if str(error) else "error: out of memory")
        sys.exit(FAILED)
    except (ElasticError, OSError) as error:
        say(f"error: {error}")
        sys.exit(
            BAD_INPUT if isinstance(error, InputError) else STALLED if isinstance(error, Stalled) else FAILED
        )
