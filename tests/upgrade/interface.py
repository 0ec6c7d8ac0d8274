"""Prints each thing that a user of the importable `elastic_cp` may type."""

import inspect

import elastic_cp
from elastic_cp import cli


def of_command(command, path):
    yield path
    for parameter in command.params:
        # Nobody types an argument's name.
        for flag in (
            own if own[0] == "-" else "an argument" for own in (*parameter.opts, *parameter.secondary_opts)
        ):
            yield f"{path} {flag}"
            if not parameter.required:
                yield f"{path} without {flag}"
    for name in command.list_commands(None) if hasattr(command, "commands") else ():
        yield from of_command(command.get_command(None, name), f"{path} {name}")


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
    if hasattr(cli, "app"):  # Up to fe49e0b7.
        import typer.main

        yield from of_command(typer.main.get_command(cli.app), "elastic-cp")
    else:
        yield from of_command(cli.commands.ALL, "elastic-cp")
    for name in elastic_cp.__all__:
        yield from of_python(getattr(elastic_cp, name), name)


if __name__ == "__main__":
    print("\n".join(names()))
