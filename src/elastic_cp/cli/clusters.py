"""Commands that run and look after clusters."""

import itertools
import logging
import re
from pathlib import Path
from typing import Annotated

import elastic_cp
from elastic_cp.cli import parameters as p
from elastic_cp.cli.arguments import Argument, Option
from elastic_cp.cli.output import answer
from elastic_cp.cluster.config import DEFAULT_GRACE_S, DEFAULT_NODE_PORT, ClusterConfig
from elastic_cp.errors import InputError
from elastic_cp.resources import parse_memory

Memory = Annotated[
    str | None,
    Option(
        metavar="SIZE",
        help="The most that all processes use, such as 8GB, kept by estimates. The rest goes to the disk.",
    ),
]
Folder = Annotated[Path, Argument(metavar="DIR")]
NodeOrMachine = Annotated[str, Argument(metavar="NAME", help="A node's id or a machine's name.")]
DataFolders = Annotated[
    list[str] | None,
    Option(
        metavar="DIR", help="A folder that all machines share, or an s3:// prefix, for the nodes. Repeatable."
    ),
]
LocalFolders = Annotated[
    list[str] | None,
    Option(metavar="DIR", help="A folder on the own disks of the machines after --on. Repeatable."),
]
On = Annotated[
    list[str] | None,
    Option(metavar="MACHINES", help="Names with commas, or @FILE. One for each --local-folder, or for all."),
]
Markers = Annotated[
    list[str] | None,
    Option(
        metavar="FILE", help="A file that a read-only folder always has, in place of its stamp. Repeatable."
    ),
]


def _with_machines(folders: list[str] | None, on: list[str] | None) -> dict[Path | str, list[str]]:
    folders, on, found = folders or [], on or [], dict[Path | str, list[str]]()
    if len(on) != len(folders) and not (folders and len(on) == 1):
        raise InputError(
            "each --local-folder DIR needs --on with its machines, such as --on alpha,beta or --on @FILE"
        )
    for folder, names in zip(folders, itertools.cycle(on)):
        try:
            text = Path(names[1:]).read_text("utf-8-sig") if names.startswith("@") else names
        except (OSError, UnicodeDecodeError) as error:
            raise InputError(f"cannot read the machines' names from {names[1:]}: {error}") from None
        found.setdefault(folder, []).extend(filter(None, map(str.strip, re.split("[,\n]", text))))
    return found


def up(
    folder: Folder,
    nodes: Annotated[
        int | None, Option(help="Default: as before, or one a core, as far as memory goes.")
    ] = None,
    memory: Memory = None,
) -> None:
    """Start a local cluster, or its dead nodes, and return when it is ready. Its jobs resume."""
    with elastic_cp.Cluster.up(folder, nodes, memory=memory) as cluster:
        alive = sum(node.alive for node in cluster.nodes())
    answer(f"{folder}: {alive} nodes are up, all on this host; use it with --cluster {folder}")


def down(folder: Folder) -> None:
    """Stop a local cluster and keep its data."""
    from elastic_cp.cluster import local

    local.down(folder)
    answer(f"{folder}: stopped")


def init(
    file: Annotated[Path, Argument(help="The cluster file to write.")],
    ledger: Annotated[
        list[str],
        Option(metavar="HOST[:PORT],...", help="The machines that keep the ledger: one, three or five."),
    ],
    data_folder: DataFolders = None,
    local_folder: LocalFolders = None,
    on: On = None,
    marker: Markers = None,
    node_port: Annotated[int, Option(help="The first port of each machine's nodes.")] = DEFAULT_NODE_PORT,
) -> None:
    """Write the cluster file and keys for real machines."""
    from elastic_cp.cluster import setup

    hosts = [host for listed in ledger for host in listed.split(",")]
    config = setup.init(
        file,
        hosts,
        data_folder or [],
        node_port,
        local_folders=_with_machines(local_folder, on),
        markers=marker or [],
    )
    answer(
        f"Copy {config.path} and the secret folder {config.keys.folder} to every machine and client.\n"
        f"Then run on each machine: elastic-cp node --cluster {config.path.name} --data-dir DIR"
    )


def declare(
    cluster: p.ClusterFile,
    data_folder: DataFolders = None,
    local_folder: LocalFolders = None,
    on: On = None,
    marker: Markers = None,
    remove: Annotated[
        list[str] | None, Option(metavar="DIR", help="A folder, prefix or marker to give up. Repeatable.")
    ] = None,
) -> None:
    """Change the data folders of a standing cluster, and print them."""
    before = ClusterConfig.load(cluster)
    declared = elastic_cp.declare_folders(
        cluster,
        data_folder or [],
        local_folders=_with_machines(local_folder, on),
        markers=marker or [],
        remove=remove or [],
    )
    for folder in declared.folders:
        kind = "not declared yet" if folder.is_assumed else "shared"
        answer(f"{folder.path}: {'local on ' + ','.join(folder.on) if folder.on else kind}")
    for each in declared.markers:
        answer(f"{each}: marker")
    if set(ClusterConfig.load(cluster).data_folders or ()) != set(before.data_folders or ()):
        answer(
            f"Copy {before.path} to every machine and client, and restart `elastic-cp node` on each in turn."
        )


def drain(
    name: NodeOrMachine,
    cluster: p.ClusterPath,
    undo: Annotated[bool, Option("--undo", help="Give it work again.")] = False,
) -> None:
    """Move work and saved copies off a node or machine. `status` shows when it is safe to stop."""
    with elastic_cp.Cluster(cluster) as connected:
        connected.drain(name, undo=undo)
    answer(f"{name}: {'back in service' if undo else 'draining'}")


def forget(
    name: NodeOrMachine,
    cluster: p.ClusterPath,
    lose_input: Annotated[
        bool, Option("--lose-input", help="Although it alone had some input files.")
    ] = False,
    lose_files: Annotated[
        bool, Option("--lose-files", help="Although it has the last copies of some job's files.")
    ] = False,
) -> None:
    """Stop waiting for a node or machine that is gone for good."""
    with elastic_cp.Cluster(cluster) as connected:
        connected.forget(name, lose_input=lose_input, lose_files=lose_files)
    answer(f"{name}: forgotten")


def resume(
    cluster: p.ClusterFile,
    lose_history: Annotated[
        bool,
        Option(
            "--lose-history", help="Give up what only silent hosts know, or what was lost. They must be off."
        ),
    ] = False,
) -> None:
    """Start the ledger without the hosts that it waits for, or go on after it has gone back."""
    import asyncio

    from elastic_cp.cluster.ledger.operator_commands import resume_ledger

    asyncio.run(resume_ledger(ClusterConfig.load(cluster), lose_history=lose_history))
    answer("the ledger has resumed")


def replace(
    old: Annotated[str, Argument(metavar="OLD", help="A ledger host, running or gone.")],
    new: Annotated[str, Argument(metavar="NEW[:PORT]", help="The host that takes its place.")],
    cluster: p.ClusterFile,
    timeout: Annotated[float, Option(min=0, metavar="SECONDS", help="For the new host to serve.")] = 600,
) -> None:
    """Replace a ledger host by one with another name, while jobs run."""

    def announce() -> None:
        answer(f"Waiting for {new}. If it is new, start `elastic-cp node` there with {cluster} as it is now.")

    elastic_cp.replace_ledger_host(cluster, old, new, timeout=timeout, on_recorded=announce)
    answer(f"{new} keeps the ledger in place of {old}")


def node(
    cluster: p.ClusterFile,
    data_dir: Annotated[Path, Option(help="Where this machine's nodes keep their files.")],
    nodes: Annotated[int | None, Option(help="Default: one a core, as far as memory goes.")] = None,
    memory: Memory = None,
    machine: Annotated[str | None, Option(help="What fails together. Default: the host name.")] = None,
    zone: Annotated[str | None, Option(help="What fails together above the machine, such as a rack.")] = None,
    address: Annotated[
        str | None, Option(help="How others reach this machine. Default: its address toward the ledger.")
    ] = None,
    listen: Annotated[str | None, Option(help="The address to listen on. Default: --address.")] = None,
    port: Annotated[int | None, Option(help="The first node's port. Default: the cluster file's.")] = None,
    etcd: Annotated[str | None, Option(help="The etcd program. Default: the one on PATH.")] = None,
    grace: Annotated[
        float,
        Option(min=0, max=86_400, metavar="SECONDS", help="For handing over work and files after SIGTERM."),
    ] = DEFAULT_GRACE_S,
) -> None:
    """Run this machine's nodes, and its ledger member if it has one, until stopped."""
    from elastic_cp.cluster.machine import MachineOptions, run_machine

    logging.basicConfig(level=logging.INFO, format="%(asctime)s %(levelname)s %(message)s")
    options = MachineOptions(
        nodes=nodes,
        memory=parse_memory(memory),
        machine=machine,
        zone=zone,
        address=address,
        listen=listen,
        port=port,
        etcd=etcd,
        grace_s=grace,
    )
    run_machine(ClusterConfig.load(cluster), data_dir, options)
