"""One real machine's part in a fault test. Copy its record to the clients' afterwards.

    python -m tests.faults.machine run RECORD --machine NAME --data-dir DIR --cluster FILE --data DIR
    python -m tests.faults.machine audit RECORD --machine NAME --data-dir DIR
    python -m tests.faults.machine fault RECORD WHAT --began T --until T [--silent NODE...] [--lost JOB]
    python -m tests.faults.machine outage RECORD --began T --until T

`run` writes the inputs into the data folder, then stands in for `elastic-cp node`. `audit` lists the disk
three minutes after the last fault. `fault` tells the checker of a fault, with Unix times, and `outage` of a
time in which most of the ledger's members were out. Keep RECORD on a disk that the faults spare.
"""

import argparse
import logging
import os
from pathlib import Path

from elastic_cp.cluster.config import ClusterConfig
from elastic_cp.cluster.machine import MachineOptions, run_machine
from tests.faults import tensors
from tests.faults.record import Recorder
from tests.faults.recorded_node import ENTRY
from tests.faults.testbed import LONG_FORM, PACE_S, list_files


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    verbs = parser.add_subparsers(dest="verb", required=True)
    run, audit, fault, outage = map(verbs.add_parser, ("run", "audit", "fault", "outage"))
    for verb in (run, audit, fault, outage):
        verb.add_argument("record", type=Path)
    for verb in (run, audit):
        verb.add_argument("--machine", required=True)
        verb.add_argument("--data-dir", type=Path, required=True)
    run.add_argument("--cluster", type=Path, required=True)
    run.add_argument("--data", type=Path, required=True)
    run.add_argument("--blocks", type=int, default=1, help="the clients' --nodes, which sizes the inputs")
    run.add_argument("--nodes", type=int, help="as for `elastic-cp node`")
    run.add_argument("--address", help="as for `elastic-cp node`")
    fault.add_argument("what")
    for verb in (fault, outage):
        verb.add_argument("--began", type=float, required=True)
        verb.add_argument("--until", type=float, required=True)
    fault.add_argument("--silent", nargs="+", default=[], help="nodes that answered nobody")
    fault.add_argument("--lost", help="a job that had lost every holder of a shard")
    options = parser.parse_args()

    recorder = Recorder(options.record)
    if options.verb == "run":
        logging.basicConfig(level=logging.INFO, format="%(asctime)s %(levelname)s %(message)s")
        tensors.write_all(options.data, tensors.riders_for(options.blocks))
        os.environ.update(LONG_FORM, FAULTS_RECORD=str(options.record.absolute()), FAULTS_PACE_S=str(PACE_S))
        machine = MachineOptions(
            nodes=options.nodes, machine=options.machine, address=options.address, entry=ENTRY
        )
        run_machine(ClusterConfig.load(options.cluster), options.data_dir, machine)
    elif options.verb == "audit":
        files = list_files((options.data_dir / "nodes").glob("*"))
        recorder.write("audit", machine=options.machine, files=files, scrubbed=True, is_settled=True)
    elif options.verb == "outage":
        recorder.write("no majority", t=options.began, until=options.until)
    else:
        lost = {"lost": options.lost} if options.lost else {}
        recorder.write(
            "fault", what=options.what, t=options.began, until=options.until, silent=options.silent, **lost
        )


if __name__ == "__main__":
    main()
