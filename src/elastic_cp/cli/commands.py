"""The commands by name. A command's module is imported only when it is asked for."""

import importlib
from typing import Any

import click

from elastic_cp.cli.arguments import Command, write_sections
from elastic_cp.version import __version__


class Group(click.Group):
    def __init__(self, about: str, sections: dict[str, dict[str, Any]]) -> None:
        """By heading and name, `sections` has a module of this package with its function, or a group."""
        super().__init__(help=about, context_settings={"max_content_width": 110})
        self._headings = {name: heading for heading, own in sections.items() for name in own}
        self._members = {name: member for own in sections.values() for name, member in own.items()}

    def list_commands(self, ctx: click.Context | None) -> list[str]:
        return list(self._members)

    def get_command(self, ctx: click.Context | None, cmd_name: str) -> click.Command | None:
        if not isinstance(found := self._members.get(cmd_name), str):
            return found
        module, function = found.split(".")
        return Command(cmd_name, getattr(importlib.import_module(f"elastic_cp.cli.{module}"), function))

    def format_commands(self, ctx: click.Context, formatter: click.HelpFormatter) -> None:
        found = ((name, self.get_command(ctx, name)) for name in self._members)
        about = ((name, (own.help or "").partition("\n")[0]) for name, own in found if own)
        write_sections(formatter, [(self._headings[name], (name, text)) for name, text in about])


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
TOKEN = Group(
    "Say who may use the cluster through a gateway.",
    {
        "Commands": {
            "add": "gateway.add_token",
            "list": "gateway.list_tokens",
            "revoke": "gateway.revoke",
            "confirm": "gateway.confirm",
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
            "table": "results.table",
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
            "serve": "gateway.serve",
            "token": TOKEN,
            "dashboard": "gateway.dashboard",
            "cluster": CLUSTER,
        },
    },
)
click.version_option(__version__, message="elastic-cp %(version)s", help="Print the version.")(ALL)
