"""Each job's record as the nodes read and wrote it, revision by revision."""

import itertools
from collections import defaultdict

from tests.faults.checker.cuts import renumbered

COMPARED = ("run", "epoch", "state", "latest", "kept", "holds")


class Ledger:
    def __init__(self, record, findings):
        by_revision = defaultdict(dict)
        for event in record["ledger"]:
            first = by_revision[event["job"]].setdefault(event["revision"], event)
            same = all(first[field] == event[field] for field in COMPARED)
            findings.require(same, "P5 a revision of the ledger has one value", _named(event))
        self.histories = {job: [seen[key] for key in sorted(seen)] for job, seen in by_revision.items()}
        """Each revision's time is when a node first knew of it."""
        self.commits = {}
        """By (job, version), the first revision that has the version."""
        for job, history in self.histories.items():
            for event in history:
                if event["latest"]:
                    self.commits.setdefault((job, event["latest"]["version"]), event)
            _check_order(history, findings)
        for commit in self.commits.values():
            _check_against_best(commit, self.saved_by(commit), findings)

    def saved_by(self, revision):
        """The manifests of its run, up to its latest."""
        return [
            commit["latest"]
            for (job, _), commit in self.commits.items()
            if (job, commit["run"]) == (revision["job"], revision["run"])
            and commit["revision"] <= revision["revision"]
        ]

    def opening(self, job, epoch):
        """The first revision of an epoch. A node has seen it, since the coordinator reads what it wrote."""
        return next(event for event in self.histories[job] if event["epoch"] >= epoch)

    def at(self, job, t):
        return next((event for event in reversed(self.histories.get(job, ())) if event["t"] <= t), None)

    def running_since(self, job, t):
        """For a job that is running at `t`, when it last began to."""
        earlier = (event for event in reversed(self.histories[job]) if event["t"] <= t)
        return min(event["t"] for event in itertools.takewhile(lambda e: e["state"] == "running", earlier))


def _check_order(history, findings):
    for before, after in itertools.pairwise(history):
        findings.require(after["epoch"] >= before["epoch"], "P5 epochs never go back", _named(after))
        old, new = before["latest"], after["latest"]
        given_up = after["run"] > before["run"] or (after["state"] == "cancelled" and not after["labels"])
        if not old or given_up:
            continue
        findings.require(
            new and new["version"] >= old["version"], "P1 the latest version never goes back", _named(after)
        )
        if new and new["version"] > old["version"]:
            findings.require(
                new["epoch"] >= before["epoch"], "P5 an ended epoch saves nothing", _named(after)
            )
            if new["outcome"] == "converged" and new["repeats"] is None and new["rank"] == old["rank"]:
                earlier = dict(enumerate(old["sequences"]))
                earlier = renumbered(earlier, len(earlier), len(new["sequences"]))
                findings.require(
                    all(now > then for now, then in zip(new["sequences"], earlier.values(), strict=True)),
                    "P4 every block exchanges afresh before convergence",
                    _named(after),
                )


def finals_among(saved):
    """By rank, the version on which its fit ended."""
    return {each["rank"]: each for each in reversed(saved) if each["outcome"]}


def _check_against_best(commit, saved, findings):
    latest, finals = commit["latest"], finals_among(saved).values()
    if latest["outcome"] or latest["repeats"] is not None:
        least = min(each["objective"] for each in saved if each["rank"] == latest["rank"])
        rule = "a job ends on, and goes back to, only its best version"
        findings.require(latest["objective"] <= least, rule, _named(commit))
    if commit["state"] in ("converged", "stopped"):
        has_converged = all(each["outcome"] == "converged" for each in finals)
        findings.require(
            {each["rank"] for each in finals} == {each["rank"] for each in saved}
            and latest["rank"] == _likeliest_unbeaten(finals)
            and has_converged == (commit["state"] == "converged"),
            "a job ends as its ranks did, on the one that predicts best",
            _named(commit),
        )


def _likeliest_unbeaten(finals):
    """A rank without an interval beats none, and may predict as well as it fits."""
    lows = [each["predictive_interval"][0] for each in finals if each["predictive_interval"]]
    highs = {each["rank"]: (each["predictive_interval"] or [each["fit"]])[-1] for each in finals}
    tied = {
        e["rank"]: e["predictive_interval"] for e in finals if all(highs[e["rank"]] >= low for low in lows)
    }
    if not all(tied.values()):
        return min(tied)
    bars = [low + (high - low) / 4 for low, high in tied.values()]
    return min((rank for rank, ends in tied.items() if sum(ends) / 2 >= max(bars)), default=None)


def _named(event):
    return f"job {event['job']}, revision {event['revision']}"
