"""A fit that settles converges only after its synchronous passes, however often faults interrupt them."""

import itertools
from collections import defaultdict

DRIFT_WINDOW = 10
PLAIN_PASSES = 3


def check(record, ledger, findings):
    """Passes are named by the first block's exchanges, as (job, epoch, sequence number)."""
    momenta = {(e["job"], e["epoch"], e["sequence"]): e["momentum"] for e in record["sync pass"]}
    blocks, steps = defaultdict(set), {}
    for event in record["step"]:
        for block, sequence in event["exchanges"]:
            blocks[event["job"], event["epoch"], event["step"]].add(block)
            if block == 0:
                steps[event["job"], event["epoch"], sequence] = (event["job"], event["epoch"], event["step"])

    for submit in record["submit"]:
        job, options = submit["reply"], submit["options"]
        if job not in ledger.histories or options.get("method") == "tied":
            continue
        history = ledger.histories[job]
        for before, after in itertools.pairwise(map(_saved_at, history)):
            if (job, *before) in momenta and after[0] > before[0]:
                findings.seen[f"{options['loss']}, resumed while settling"] += 1
        if history[-1]["state"] != "converged" or not _must_settle(options):
            continue
        # The last step refits the private rows.
        *passes, _ = _kept_exchanges(job, history)
        is_poisson = options["loss"] == "poisson"
        last = passes[-(DRIFT_WINDOW + PLAIN_PASSES if is_poisson else 1) :]
        found = [momenta.get(name) for name in last]
        expected = [True] * DRIFT_WINDOW + [False] * PLAIN_PASSES if is_poisson else [False]
        findings.require(
            None not in found and list(map(bool, found)) == expected,
            "a fit settles before it converges",
            f"job {job} ended with the momenta {found}",
        )
        count = len(history[-1]["latest"]["sequences"])
        for name in filter(momenta.__contains__, passes):
            took_part = len(blocks[steps.get(name)])
            findings.require(took_part == count, "a settling pass waits for every block", name)


def _must_settle(options):
    """A warm start with private rows need not, if it had little to gain."""
    has_private_rows = all(layers == 1 for layers in options["grid"][1:])
    searches_instead = options.get("method", "elastic") == "elastic" and has_private_rows
    return options["loss"] == "gaussian" or (options["loss"] == "poisson" and not searches_instead)


def _saved_at(revision):
    latest = revision["latest"]
    return (latest["epoch"], latest["sequences"][0]) if latest else (0, 0)


def _kept_exchanges(job, history):
    """Those in the last version. A recovery drops any that no version holds, and reuses their numbers."""
    kept = []
    for revision in history:
        if revision["run"] == history[-1]["run"]:
            epoch, sequence = _saved_at(revision)
            kept += [(job, epoch, each) for each in range(len(kept) + 1, sequence + 1)]
    return kept
