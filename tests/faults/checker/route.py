"""A fit converges only after a round at rest and a final refit of every block, whatever interrupts it.

The pace at which the fit still gains is worked out here, from the workers' reports.
"""

from collections import defaultdict

import numpy as np

HORIZON = 200
MOST_GAIN = 0.01
"""Of what is explained, in `HORIZON` passes at the last rounds' pace."""
KINDS = ("serve", "work", "staged", "announced", "step", "sealed")


def check(record, ledger, findings):
    events = defaultdict(lambda: defaultdict(list))
    for kind in KINDS:
        for event in record[kind]:
            events[event["job"], event["epoch"]][kind].append(event)
    runs = defaultdict(dict)
    for (job, number), its_events in sorted(events.items()):
        if its_events["work"]:
            opening = ledger.opening(job, number)
            run = runs[job, opening["run"], its_events["serve"][0]["rank"]]
            run[number] = epoch = Epoch(its_events, list(run.values()), opening["outdone"])
            epoch.check_steps(findings, f"job {job}, epoch {number}")
            findings.seen["epochs with spare nodes"] += opening["workers"] > epoch.blocks

    for (job, version), commit in ledger.commits.items():
        latest = commit["latest"]
        repeated = ledger.commits.get((job, latest["repeats"]))
        if not latest["outcome"] or (repeated and repeated["latest"]["outcome"]):
            continue
        name, step = f"job {job}, version {version}", latest["step"]
        epoch = runs[job, commit["run"], latest["rank"]].get(latest["epoch"])
        findings.require(epoch and epoch.is_final_refit(step), "the last step refits every block", name)
        if latest["outcome"] == "converged":
            findings.require(epoch and epoch.has_rested(step), "a fit converges only at rest", name)


class Epoch:
    def __init__(self, events, earlier, is_outdone):
        self._events, self._earlier, self._is_outdone = events, earlier, is_outdone
        self._problem, work = events["serve"][0]["problem"], events["work"][0]
        self.blocks = int(np.prod(self._problem["grid"]))
        self._first = work["step"]
        self._plans = {self._first + 1: work["plan"]}
        """By the step that ends the period."""
        self._plans |= {event["step"] + 1: event["plan"] for event in events["sealed"] if event["plan"]}
        self._steps = defaultdict(set)
        for event in events["step"]:
            self._steps[event["step"]].update(map(tuple, event["exchanges"]))

    def check_steps(self, findings, name):
        """The owners may not all have heard of an epoch's last step."""
        first = self._plans[self._first + 1]
        findings.require(first["barrier"], "an epoch begins with every block", name)
        rule = "an epoch begins with the momentum of the step that it resumes from"
        findings.require(bool(first["momentum"]) in self._inherited_momenta(first), rule, name)
        for step in sorted(self._steps)[:-1]:
            if self._plan(step, "barrier"):
                rule = "a step behind a barrier waits for every block"
                findings.require(self._has_all(step), rule, f"{name}, step {step}")
        if any(epoch._plan(self._first + 1, "momentum") for epoch in self._earlier[-1:]):
            findings.seen["fits resumed from a step with momentum"] += 1
        findings.seen["final refits that were resumed"] += bool(first["final"] and not self._is_outdone)

    def _inherited_momenta(self, first):
        """Whether there is to be any. A refit has none, and where one was next the record cannot tell."""
        if first["refit"] or not self._first:
            return {False}
        found = set()
        for epoch in self._earlier:
            if self._first in (epoch._first, *epoch._steps):
                plan = epoch._plans.get(self._first + 1)
                found |= {bool(plan["momentum"])} if plan and not plan["refit"] else {False, True}
        return found

    def is_final_refit(self, step):
        """Every block starts from the final shared rows, and proposes the slice mode's rows alone."""
        parts = [
            event["part"]
            for event in self._events["staged"]
            if (event["block"], event["sequence"]) in self._steps.get(step, ())
        ]
        return (
            self._plan(step, "refit")
            and self._plan(step, "final")
            and self._has_all(step)
            and (step - 1 == self._first or self._has_all(step - 1))
            and {mode for part in parts for mode in part} == {self._problem["slice_mode"]}
        )

    def has_rested(self, step):
        """Whether only the gathering of late blocks and refits lie between a round at rest and this step."""
        if step == self._first:
            if self._is_outdone and self._plan(step + 1, "final"):  # It went back to a better version.
                ends = [(epoch, max(epoch._steps, default=0)) for epoch in self._earlier]
                if any(epoch._plan(end, "final") and epoch.has_rested(end) for epoch, end in ends):
                    return True
            return any(step in epoch._steps and epoch.has_rested(step) for epoch in self._earlier)
        if self._plan(step, "final") and not self._plan(step, "progress_estimate"):
            return self.has_rested(step - 1)
        is_gathering = self._plan(step, "barrier") and not self._plan(step, "progress_estimate")
        return self._is_converged(step - 1 if is_gathering else step)

    def _is_converged(self, last):
        if not self._plan(last, "progress_estimate"):
            return False
        reports = {(e["block"], e["sequence"]): e["report"] for e in self._events["announced"]}
        progress_estimates, entries, travelled, rounds = (
            np.zeros((self.blocks, 2)),
            np.zeros(self.blocks),
            0.0,
            [],
        )
        for step in range(self._first + 1, last + 1):
            if self._plan(step, "refit") and not self._plan(step, "progress_estimate"):
                continue
            heard = {block: reports[block, sequence] for block, sequence in self._steps[step]}
            for block, report in heard.items():
                entries[block] = report["entries"] / report["passes"]
                if report["progress_estimate"]:
                    progress_estimates[block] = (
                        report["progress_estimate"]["loss"],
                        report["progress_estimate"]["null"],
                    )
            if self._plan(step, "progress_estimate"):
                rounds.append((travelled, progress_estimates[:, 0].sum()))
            if not self._plan(step, "refit"):
                is_precise = all(each["precise"] for each in heard.values())
            travelled += sum(entries[block] * each["stride"] for block, each in heard.items()) / entries.sum()
        passes, losses = np.array(rounds).T
        null = progress_estimates[:, 1].sum()
        allowed = MOST_GAIN * (abs(null - losses.min()) + 1e-5 * abs(null)) / HORIZON
        paces = (np.polyfit(passes[start:], losses[start:], 1)[0] for start in range(len(rounds) - 1))
        return is_precise and any(abs(pace) <= allowed for pace in paces)

    def _plan(self, step, field):
        return step in self._plans and self._plans[step][field]

    def _has_all(self, step):
        return len({block for block, _ in self._steps.get(step, ())}) == self.blocks
