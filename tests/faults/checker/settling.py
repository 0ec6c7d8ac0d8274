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
        *passes, _ = _exchanges_until_rest(job, history, steps)
        found = [momenta.get(name) for name in passes]
        expected = [False]
        if _is_default_fit(options):
            # It settles before it trains, so any exchanges may follow the last pass with momentum.
            found = found[: max((index + 1 for index, each in enumerate(found) if each), default=0)]
            expected = [True] * DRIFT_WINDOW
        elif options["loss"] == "poisson":
            expected = [True] * DRIFT_WINDOW + [False] * PLAIN_PASSES
        found = found[-len(expected) :]
        findings.require(
            None not in found and list(map(bool, found)) == expected,
            "a fit settles before it converges",
            f"job {job} ended its settling with the momenta {found}",
        )
        count = len(history[-1]["latest"]["sequences"])
        for name in filter(momenta.__contains__, passes):
            took_part = len(blocks[steps.get(name)])
            findings.require(took_part == count, "a settling pass waits for every block", name)


def _must_settle(options):
    """A warm start with private rows need not, if it had little to gain."""
    return options["loss"] in ("gaussian", "poisson") and not (_is_default_fit(options) and options["warm"])


def _is_default_fit(options):
    """Poisson by `elastic`, with private rows."""
    has_private_rows = all(layers == 1 for layers in options["grid"][1:])
    return options["loss"] == "poisson" and options.get("method", "elastic") == "elastic" and has_private_rows


def _saved_at(revision):
    latest = revision["latest"]
    return (latest["epoch"], latest["sequences"][0]) if latest else (0, 0)


def _exchanges_until_rest(job, history, steps):
    """Those in the last version, or else in the first final center that gave way to a better version."""
    run = [revision for revision in history if revision["run"] == history[-1]["run"]]
    before = list(itertools.takewhile(lambda e: not (e["outdone"] or _repeats(e)), run))
    kept = _kept_exchanges(job, before)
    if len(before) < len(run):
        while (following := (job, run[len(before)]["epoch"], len(kept) + 1)) in steps:
            kept.append(following)
    return kept


def _repeats(revision):
    return revision["latest"] and revision["latest"]["repeats"]


def _kept_exchanges(job, history):
    """Those in the last version. A recovery drops any that no version holds, and reuses their numbers."""
    kept = []
    for revision in history:
        if revision["run"] == history[-1]["run"]:
            epoch, sequence = _saved_at(revision)
            kept += [(job, epoch, each) for each in range(len(kept) + 1, sequence + 1)]
    return kept
