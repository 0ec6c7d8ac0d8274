"""The `elastic-cp` command. Commands import what they need when they run, so that each starts quickly."""

import io
import itertools
import os
import signal
import sys
from collections.abc import Sequence

import click

from elastic_cp.cli import commands
from elastic_cp.cli.arguments import Exit
from elastic_cp.cli.output import BAD_INPUT, FAILED, STALLED, say, spare_standard_error
from elastic_cp.errors import ElasticError, InputError, Stalled, require_utf8, require_whole_package

_LISTS = ("--modes", "--key", "--columns", "--missing", "--closed", "--unknown", "--fix", "--by")


def run(words: Sequence[str]) -> None:
    """Runs the command that the words name. Its errors are left to the caller."""
    _refuse_lists_given_twice(list(words))
    with commands.ALL.make_context("elastic-cp", list(words)) as context:
        try:
            commands.ALL.invoke(context)
        except ImportError:
            require_whole_package("that")
            raise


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
    for stop in (own for own in signal.Signals if own.name in ("SIGTERM", "SIGHUP")):
        if signal.getsignal(stop) != signal.SIG_IGN:  # As under nohup.
            signal.signal(stop, lambda number, _: sys.exit(128 + number))
    if isinstance(sys.stdout, io.TextIOWrapper):
        sys.stdout.reconfigure(errors="backslashreplace")  # A label may not be in the terminal's encoding.
    try:
        for argument in sys.argv[1:]:
            require_utf8(argument)
        run(sys.argv[1:])
        if sys.stdout:
            sys.stdout.flush()
    except Exit as end:
        sys.exit(end.exit_code)
    except click.ClickException as error:
        error.show()
        sys.exit(error.exit_code)
    except KeyboardInterrupt:
        sys.exit(128 + signal.SIGINT)
    except BrokenPipeError:  # As into `head`. The interpreter must not try to flush the rest.
        os.dup2(os.open(os.devnull, os.O_WRONLY), 1)
        sys.exit(FAILED)
    except MemoryError as error:
        say(f"error: out of memory ({error})" if str(error) else "error: out of memory")
        sys.exit(FAILED)
    except (ElasticError, OSError) as error:
        say(f"error: {error}")
        sys.exit(
            BAD_INPUT if isinstance(error, InputError) else STALLED if isinstance(error, Stalled) else FAILED
        )
