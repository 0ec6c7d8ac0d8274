"""Prints each thing that a user of the importable `elastic_cp` may type."""

import inspect

import elastic_cp
from elastic_cp import cli


def of_command(command, path):
    yield path
    for parameter in command.params:
        for flag in (*parameter.opts, *parameter.secondary_opts):
            yield f"{path} {flag}"
            if not parameter.required:
                yield f"{path} without {flag}"
    for name, subcommand in getattr(command, "commands", {}).items():
        yield from of_command(subcommand, f"{path} {name}")


def of_todays_commands():
    """Releases up to fe49e0b7 have Typer's `app` instead."""
    from elastic_cp.cli import arguments, commands

    yield from ("elastic-cp", "elastic-cp --version", "elastic-cp without --version")
    for words, command in commands.ALL.commands():
        yield from (f"elastic-cp {words.split()[0]}", path := f"elastic-cp {words}")
        for parameter in arguments.parameters_of(command):
            for flag in parameter.flags or [parameter.name]:
                yield f"{path} {flag}"
                if not parameter.is_required:
                    yield f"{path} without {flag}"


def of_python(thing, path):
    yield path
    if inspect.isclass(thing):
        for name in (*dir(thing), *getattr(thing, "__annotations__", ())):
            if not name.startswith("_"):
                yield from of_python(getattr(thing, name, None), f"{path}.{name}")
    elif inspect.isfunction(thing):
        for place, parameter in enumerate(inspect.signature(thing).parameters.values()):
            yield f"{path}({parameter.name}=)"
            if parameter.kind < parameter.VAR_POSITIONAL:
                yield f"{path}({parameter.name} as argument {place})"


def names():
    if hasattr(cli, "app"):
        import typer.main

        yield from of_command(typer.main.get_command(cli.app), "elastic-cp")
    else:
        yield from of_todays_commands()
    for name in elastic_cp.__all__:
        yield from of_python(getattr(elastic_cp, name), name)


if __name__ == "__main__":
    print("\n".join(names()))
