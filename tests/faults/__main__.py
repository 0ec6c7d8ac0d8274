"""The long fault test. Exits with 1 if a promise was broken.

    python -m tests.faults --out DIR --nodes 256 --seconds 600 --seed 1   start a cluster and inject faults
    python -m tests.faults --out DIR --nodes N --cluster FILE --data DIR  record clients; you inject faults
    python -m tests.faults --out DIR --check                              check a record again

A cluster of your own is checked for P1 and P2 too if `tests.faults.machine` runs its machines, and their
records are copied into DIR/record.
"""

import argparse
import contextlib
import logging
import math
import sys
import time
from pathlib import Path

from elastic_cp.protocol.epochs.allocation import MOST_SMALL_JOBS_A_NODE
from tests.faults.chaos import Chaos
from tests.faults.checker import check, coverage
from tests.faults.clients import PREFIX, Clients
from tests.faults.curator import Curator
from tests.faults.local_testbed import LocalTestbed
from tests.faults.record import Record, Recorder
from tests.faults.scenario import audit
from tests.faults.testbed import IN_ROWS, LONG_FORM, THINNED, Testbed, until
from tests.faults.workload import Workload

EXPORTERS = 3
"""Some exports are made slow, and must not hold up the rest."""


def parse():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add = parser.add_argument
    add("--out", type=Path, required=True, help="a new folder for the cluster and the record")
    add("--nodes", type=int, default=16)
    add("--machines", type=int, default=8, help="over which the nodes are spread, three with etcd members")
    add("--analysts", type=int, default=4, help="each of whom keeps one job submitted")
    add("--blocks", type=int, help="of each job; by default one a node, so that all jobs use all machines")
    add("--local", action="store_true", help="a local cluster with SQLite, in place of etcd and TLS")
    add("--objects", action="store_true", help="inputs and half of the exports in a stand-in for S3")
    add("--datasets", action="store_true", help="datasets are changed and fitted beside the other jobs")
    add("--zones", type=int, default=0, help="into which the machines are assigned")
    add("--rows", action="store_true", help="relays and heads, however few the nodes")
    add("--wide", action="store_true", help="Poisson blocks touch, and so hold, only some of the stations")
    add("--seconds", type=float, default=300, help="the least; the run goes on until it has met every case")
    add("--most-seconds", type=float, default=1800, help="after which it stops waiting for cases")
    add("--seed", type=int, default=0)
    add(
        "--share",
        type=int,
        nargs=2,
        default=(0, 1),
        metavar=("K", "N"),
        help="the K-th of N parts of the faults",
    )
    add("--gap", type=float, default=5, help="mean seconds between faults")
    add("--time-limit", type=float, default=8, help="for all jobs but Poisson by the default method")
    add("--cluster", type=Path, help="a running cluster")
    add(
        "--data",
        type=Path,
        help="with --cluster: a data folder that is alike on all machines",
    )
    add("--check", action="store_true")
    add("--clock-error", type=float, default=0.0, help="seconds by which the hosts' clocks differed at first")
    add("--stall-limit", type=float, help="seconds within which a client must be shown a stall")
    options = parser.parse_args()
    if options.cluster and not options.data:
        parser.error("--cluster needs --data")
    if not options.cluster and options.nodes % options.machines:
        parser.error("--nodes must be a multiple of --machines")
    if options.zones and (options.local or options.cluster):
        parser.error("--zones is for the machines that this test starts with etcd")
    options.out = options.out.absolute()
    return options


@contextlib.contextmanager
def loaded(options, cluster_path, recorder, data, bucket=None):
    nodes = options.nodes
    results, blocks = options.out / "results", options.blocks or nodes
    terms = {"blocks": blocks, "exporters": EXPORTERS, "bucket": bucket}
    with Clients(cluster_path, recorder, data, results, **terms) as clients:
        clients.wide = options.wide
        assert until(lambda: sum(node["alive"] for node in clients.nodes() or ()) >= nodes), "too few nodes"
        curator = Curator(clients, data) if options.datasets else contextlib.nullcontext()
        with (
            Workload(clients, options.seed, blocks, options.time_limit, options.analysts) as workload,
            curator,
        ):
            began = time.monotonic()

            def is_over():
                seconds = options.most_seconds if workload.owed else options.seconds
                return time.monotonic() > began + seconds

            yield clients, is_over


def _bucket_in(folder):
    from tests.cli.buckets import loopback_bucket  # Separate machines need not have its libraries.

    folder.mkdir(parents=True, exist_ok=True)
    return loopback_bucket(folder)


def main():
    logging.basicConfig(level=logging.INFO, format="%(asctime)s %(message)s")
    options = parse()
    record = options.out / "record"
    if options.cluster:
        data = options.data.absolute()
        with loaded(options, options.cluster, Recorder(record), data) as (_, is_over):
            until(is_over, math.inf)
    elif not options.check:
        kind = LocalTestbed if options.local else Testbed
        nodes = options.nodes // options.machines
        environment = LONG_FORM | (IN_ROWS if options.rows else {}) | {"FAULTS_ZONES": str(options.zones)}
        environment |= THINNED if options.wide else {}
        terms = {"nodes": nodes, "environment": environment, "prefixes": [PREFIX] if options.objects else []}
        storage = _bucket_in(options.out) if options.objects else contextlib.nullcontext()
        with storage as bucket, kind(options.out, options.machines, **terms) as bed:
            with loaded(options, bed.path, bed.recorder, bed.data, bucket) as (clients, is_over):
                Chaos(bed, clients, options.seed, options.gap, options.share).run(is_over)
            audit(bed, thorough=True)
    findings = check(
        Record(record), clock_error_s=options.clock_error, stall_limit_s=options.stall_limit, is_long=True
    )
    if not (options.check or options.blocks) and options.analysts > MOST_SMALL_JOBS_A_NODE:
        findings.require(findings.seen["jobs that waited for nodes"], coverage.RULE, "no job was queued")
    print(findings)
    return 1 if findings.broken or not findings.checked else 0


if __name__ == "__main__":
    sys.exit(main())
