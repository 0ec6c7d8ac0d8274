"""The commands by name. A command's module is imported only when it is asked for."""

import importlib
from collections.abc import Iterator
from typing import NamedTuple

from elastic_cp.cli.arguments import Command


class Group(NamedTuple):
    about: str
    sections: dict[str, dict[str, "str | Group"]]
    """By heading and name: a module of this package with its function, or more commands."""

    def names(self) -> list[str]:
        return [name for section in self.sections.values() for name in section]

    def member(self, name: str) -> "Command | Group":
        found = next(section[name] for section in self.sections.values() if name in section)
        if isinstance(found, Group):
            return found
        module, function = found.split(".")
        command: Command = getattr(importlib.import_module(f"elastic_cp.cli.{module}"), function)
        return command

    def commands(self) -> Iterator[tuple[str, Command]]:
        """All below it, each with its words."""
        for name in self.names():
            if isinstance(found := self.member(name), Group):
                yield from ((f"{name} {inner}", command) for inner, command in found.commands())
            else:
                yield name, found


DATASET = Group(
    "Keep rows on a cluster, and fit them as dataset:NAME.",
    {
        "Commands": {
            "add": "datasets.add",
            "list": "datasets.list_all",
            "show": "datasets.show",
            "drop": "datasets.drop",
            "unload": "datasets.unload",
            "erase": "datasets.erase",
            "reopen": "datasets.reopen",
            "delete": "datasets.delete",
            "keep-files": "datasets.keep_files",
        }
    },
)
CLUSTER = Group(
    "Start, stop and look after clusters.",
    {
        "Commands": {
            "up": "clusters.up",
            "down": "clusters.down",
            "init": "clusters.init",
            "declare": "clusters.declare",
            "drain": "clusters.drain",
            "forget": "clusters.forget",
            "resume": "clusters.resume",
            "replace": "clusters.replace",
        }
    },
)
ALL = Group(
    "Generalized CP decompositions of huge sparse tensors, by elastic averaging on a cluster.",
    {
        "Fit": {
            "demo": "fit_commands.demo",
            "generate": "data.generate",
            "inspect": "data.inspect",
            "fit": "fit_commands.fit",
            "submit": "fit_commands.submit",
            "refresh": "refresh_command.refresh",
            "dataset": DATASET,
        },
        "Results": {
            "export": "results.export",
            "verify": "results.verify",
            "report": "results.report",
            "assign": "assign_command.assign",
            "changes": "analysis.changes",
            "anomalies": "results.anomalies",
            "expected": "analysis.expected",
            "score": "analysis.score",
            "track": "analysis.track",
            "strip": "results.strip",
            "erase": "erase_command.erase",
        },
        "Jobs": {
            "status": "jobs.status",
            "jobs": "jobs.jobs",
            "versions": "jobs.versions",
            "wait": "jobs.wait",
            "logs": "jobs.logs",
            "trace": "jobs.trace",
            "cancel": "jobs.cancel",
            "restart": "jobs.restart",
            "delete": "jobs.delete",
        },
        "Clusters": {
            "node": "clusters.node",
            "dashboard": "clusters.dashboard",
            "cluster": CLUSTER,
        },
    },
)
