"""Commands that serve a cluster over HTTP, and that say who may use it."""

import logging
from pathlib import Path
from typing import Annotated, Literal

import elastic_cp
from elastic_cp.cli import parameters as p
from elastic_cp.cli.arguments import Argument, Option
from elastic_cp.cli.output import answer, answer_json, answer_table, say
from elastic_cp.client.wording import moment
from elastic_cp.protocol.core.tokens import AWAITING_CONFIRMATION, RESTORED

_Name = Annotated[str, Argument(metavar="NAME", help="Whose token it is. Their jobs have this submitter.")]
_Listen = Annotated[str, Option(help="The address to listen on. Off loopback it uses TLS.")]
_Port = Annotated[int, Option(min=0, max=65535, help="0 picks a free one.")]
_Certificate = Annotated[
    Path | None, Option(help="A PEM file with a certificate and its key. Default: the cluster's own.")
]


def serve(
    cluster: p.ClusterFile,
    listen: _Listen = "127.0.0.1",
    port: _Port = 7391,
    certificate: _Certificate = None,
    audit: Annotated[
        Path | None,
        Option(metavar="FILE", help="Where to record who did what. Default: ~/.local/state/elastic-cp/."),
    ] = None,
) -> None:
    """Run a gateway, through which holders of a token use the cluster without its keys."""
    from elastic_cp.gateway import server

    logging.basicConfig(level=logging.WARNING, format="%(asctime)s %(levelname)s %(message)s")
    server.serve(cluster, server.Place(listen, port, certificate), audit, answer)


def dashboard(
    cluster: p.ClusterFile,
    listen: _Listen = "127.0.0.1",
    port: _Port = 7390,
    certificate: _Certificate = None,
) -> None:
    """Serve a live, read-only status page and Prometheus metrics, to holders of its token."""
    from elastic_cp.gateway import server

    server.serve_dashboard(cluster, server.Place(listen, port, certificate), answer)


def add_token(
    name: _Name,
    role: Annotated[
        Literal["viewer", "analyst", "operator"],
        Option(help="A viewer sees jobs and results, an analyst also fits, and an operator may do anything."),
    ],
    cluster: p.ClusterPath,
    private_labels: Annotated[
        bool, Option("--private-labels", help="It sees riders' labels and rows, as an operator does.")
    ] = False,
    public: Annotated[
        str | None, Option(metavar="COLUMNS", help="Further columns that name nobody, and that it sees.")
    ] = None,
) -> None:
    """Print a new token. It is never shown again."""
    with elastic_cp.Cluster(cluster) as connected:
        columns = public.split(",") if public else ()
        answer(connected.add_token(name, role, private_labels=private_labels, public=columns))


def list_tokens(cluster: p.ClusterPath, as_json: p.Json = False) -> None:
    """List the tokens, oldest first."""
    with elastic_cp.Cluster(cluster) as connected:
        tokens = connected.tokens()
    if any(own.era == RESTORED for own in tokens):
        say(f"note: {AWAITING_CONFIRMATION}")
    if as_json:
        return answer_json(tokens)
    answer_table(
        ("NAME", "ROLE", "PRIVATE LABELS", "PUBLIC", "ADDED"),
        (
            (
                own.name,
                own.role,
                "yes" if own.sees_labels else "no",
                ",".join(own.public) or None,
                moment(own.added_at),
            )
            for own in tokens
        ),
    )


def revoke(name: _Name, cluster: p.ClusterPath) -> None:
    """End a token. Every gateway refuses it within 5 s."""
    with elastic_cp.Cluster(cluster) as connected:
        connected.revoke_token(name)
    answer(f"token {name}: revoked")


def confirm(cluster: p.ClusterPath) -> None:
    """After a restore, say that you have revoked again what was revoked since the backup."""
    with elastic_cp.Cluster(cluster) as connected:
        connected.confirm_tokens()
    answer("tokens: confirmed")
