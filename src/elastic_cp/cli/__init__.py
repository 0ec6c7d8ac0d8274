"""The `elastic-cp` command. Commands import what they need when they run, so that each starts quickly."""

import io
import os
import signal
import sys
from collections.abc import Sequence

from elastic_cp.cli import arguments, commands
from elastic_cp.cli.arguments import Exit, UsageError
from elastic_cp.cli.commands import Group
from elastic_cp.cli.output import BAD_INPUT, FAILED, STALLED, say, spare_standard_error
from elastic_cp.errors import ElasticError, InputError, Stalled, require_utf8
from elastic_cp.version import __version__


def run(words: Sequence[str], name: str = "elastic-cp", group: Group = commands.ALL) -> None:
    """Runs the command that the words name. Raises `Exit` for any status but 0."""
    if not words or words[0] == "--help":
        print(_help_of(name, group))
        if not words:
            raise Exit(BAD_INPUT)
        return None
    if words[0] == "--version" and group is commands.ALL:
        return print(f"elastic-cp {__version__}")
    if words[0] not in group.names():
        problem = f"there is no command {words[0]!r}{arguments.nearest(words[0], group.names())}"
        raise UsageError(f"{problem}\nSee `{name} --help`.")
    found, name, words = group.member(words[0]), f"{name} {words[0]}", words[1:]
    if isinstance(found, Group):
        return run(words, name, found)
    if arguments.asks_for_help(found, words):
        from elastic_cp.cli import help_pages

        return print(help_pages.of_command(name, found))
    try:
        values = arguments.values_for(found, words)
    except UsageError as error:
        raise UsageError(f"{error}\nSee `{name} --help`.") from None
    return found(**values)


def _help_of(name: str, group: Group) -> str:
    from elastic_cp.cli import help_pages

    def about(word: str) -> str:
        found = group.member(word)
        return found.about if isinstance(found, Group) else (found.__doc__ or "").partition("\n")[0]

    entries = [(section, word, about(word)) for section, words in group.sections.items() for word in words]
    entries += [("Options", "--version", "Print the version.")] * (group is commands.ALL)
    return help_pages.page(f"{name} COMMAND [--help] ...", group.about, entries)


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
        run(sys.argv[1:])
        if sys.stdout:
            sys.stdout.flush()
    except Exit as end:
        sys.exit(end.status)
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
