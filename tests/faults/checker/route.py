"""A fit converges only after a round at rest and a final refit of every block, whatever interrupts it.

The pace at which the fit still gains is worked out here, from the workers' reports.
An epoch whose workers go on from an earlier one's is judged with that one's steps before its own.
"""

from collections import defaultdict

import msgspec
import numpy as np

from elastic_cp.model.problem import Problem
from tests.faults.checker.center import first_step, goes_on

HORIZON = 200
MOST_GAIN = 0.01
"""Of what is explained, in `HORIZON` passes at the last rounds' pace."""
BUILT_ANEW = "the final shared rows are built anew from every block's counts"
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
        if epoch and epoch.is_summed and not repeated:
            findings.require(epoch.is_built_anew(epoch._ending(step)[0]), BUILT_ANEW, name)
        if latest["outcome"] == "converged":
            findings.require(
                epoch and epoch.has_rested(epoch._ending(step)[0]), "a fit converges only at rest", name
            )


class Epoch:
    def __init__(self, events, earlier, is_outdone):
        self._events, self._earlier, self._is_outdone = events, earlier, is_outdone
        self._problem = events["serve"][0]["problem"]
        self.blocks = int(np.prod(self._problem["grid"]))
        self._first = self._began = first_step(events)
        self._steps = defaultdict(set)
        """Those that name exchanges."""
        for event in events["step"]:
            if event["exchanges"]:
                self._steps[event["step"]].update(map(tuple, event["exchanges"]))
        self._numbers = {self._began, *(event["step"] for event in events["step"])}
        self._first_plan = next(
            (each["plan"] for each in sorted(events["work"], key=lambda each: each["step"]) if each["plan"]),
            None,
        )
        self._plans = {self._began + 1: self._first_plan} if self._first_plan else {}
        """By the step that ends the period."""
        self._plans |= {event["step"] + 1: event["plan"] for event in events["sealed"] if event["plan"]}
        self._plans |= {
            each["step"] + 1: each["plan"] for each in events["work"] if each["is_late"] and each["plan"]
        }
        for step in sorted(self._numbers):
            if step not in self._steps and step in self._plans and step != self._began:
                self._plans.setdefault(step + 1, self._plans[step])
        reports = {(e["block"], e["sequence"]): e["report"] for e in events["announced"]}
        self._reports = {
            step: {each[0]: reports.get(each) for each in own} for step, own in self._steps.items()
        }
        self._modes = {
            step: {mode for e in events["staged"] if (e["block"], e["sequence"]) in own for mode in e["part"]}
            for step, own in self._steps.items()
        }
        admitted = {block: event["step"] for event in events["step"] for block in event["admitted"]}
        present = {each["block"] for each in events["work"] if not each["is_late"]}
        self.goes_on = goes_on(events)
        self._working = {
            step: present | {b for b, since in admitted.items() if since < step}
            if self.goes_on
            else set(range(self.blocks))
            for step in self._steps
        }
        """By step, the blocks that were not away."""
        if self.goes_on and (
            before := next((each for each in earlier[::-1] if self._began in each._numbers), None)
        ):
            self._first = before._first
            for name in ("_steps", "_plans", "_reports", "_modes", "_working"):
                getattr(self, name).update(
                    {n: own for n, own in getattr(before, name).items() if n <= self._began}
                )
            for step in range(self._began + 2, max(self._numbers) + 1):  # The last refit has no next plan.
                if step not in self._plans and step - 1 in self._plans:
                    self._plans[step] = self._plans[step - 1]

    def check_steps(self, findings, name):
        """The owners may not all have heard of an epoch's last step."""
        if not (first := self._first_plan):
            return
        findings.require(first["barrier"] or self.goes_on, "an epoch begins with every block", name)
        rule = "an epoch begins with the momentum of the step that it resumes from"
        findings.require(bool(first["momentum"]) in self._inherited_momenta(first), rule, name)
        for step in sorted(self._steps)[:-1]:
            if self._plan(step, "barrier") and not self._is_after_the_end(step):
                rule = "a step behind a barrier waits for every block"
                may_lack = self._plan(step, "refit") or not self._plan(step, "passes")
                wanted = self._working[step] if may_lack else set(range(self.blocks))
                findings.require(self._blocks_of(step) >= wanted, rule, f"{name}, step {step}")
        if any(epoch._plan(self._began + 1, "momentum") for epoch in self._earlier[-1:]):
            findings.seen["fits resumed from a step with momentum"] += 1
        findings.seen["final refits that were resumed"] += bool(first["final"] and not self._is_outdone)

    def _inherited_momenta(self, first):
        """Whether there is to be any. A refit has none, and where one was next the record cannot tell."""
        if first["refit"] or first["closes"] or not first["passes"] or not self._began:
            return {False}
        found = set()
        for epoch in self._earlier:
            if self._began in epoch._numbers:
                plan = epoch._plans.get(self._began + 1)
                if plan and plan["closes"]:  # It has no momentum, and leaves that of the step before it.
                    last = epoch._plans.get(self._began)
                    found |= {True} if last and last["momentum"] else {False, True}
                    continue
                is_training = plan and plan["passes"] and not plan["refit"]
                found |= {bool(plan["momentum"])} if is_training else {False, True}
        return found

    def _before(self, step):
        return max((each for each in self._steps if each < step), default=self._first)

    def _is_last_refit(self, step):
        return self._plan(step, "refit") and self._plan(step, "final") and not self._plan(step, "look")

    def _is_after_the_end(self, step):
        """Whether it is the last refit of blocks that were away at the others'."""
        return self.goes_on and self._is_last_refit(step) and self._is_last_refit(self._before(step))

    def _ending(self, step):
        """The steps of the last refit that a pin of this one follows, the earliest first."""
        steps = [self._before(step) if self.goes_on and step in self._numbers - self._steps.keys() else step]
        while self._is_after_the_end(steps[0]):
            steps.insert(0, self._before(steps[0]))
        return steps

    def is_final_refit(self, step):
        """Every block starts from the final shared rows, and proposes the slice mode's rows alone."""
        steps = self._ending(step)
        before = self._before(steps[0])
        return (
            all(
                self._is_last_refit(each) and self._modes.get(each) == {self._problem["slice_mode"]}
                for each in steps
            )
            and len(set().union(*map(self._blocks_of, steps))) == self.blocks
            and (before == self._first or self._blocks_of(before) >= self._blocks_of(steps[0]))
        )

    @property
    def is_summed(self):
        problem = msgspec.convert(self._problem, Problem)
        return problem.settings.is_poisson and not problem.assigning

    def is_built_anew(self, step):
        """Whether the latest step that moved the shared rows took whole counts from every block."""
        if step == self._first:
            return any(step in each._steps and each.is_built_anew(step) for each in self._earlier)
        if self._plan(step, "refit"):
            return self.is_built_anew(self._before(step))
        return self._plan(step, "anew") and len(self._blocks_of(step)) == self.blocks

    def has_rested(self, step):
        """Whether only gathering, closing and refits lie between a round at rest and this step."""
        if step == self._first:
            is_ending = self._plan(step + 1, "final") or self._plan(step + 1, "closes")
            if self._is_outdone and is_ending:  # It went back to a better version.
                ends = [(epoch, max(epoch._steps, default=0)) for epoch in self._earlier]
                if any(epoch._plan(end, "final") and epoch.has_rested(end) for epoch, end in ends):
                    return True
            return any(step in epoch._steps and epoch.has_rested(step) for epoch in self._earlier)
        if self._plan(step, "closes") or (
            self._plan(step, "final") and not self._plan(step, "progress_estimate")
        ):
            return self.has_rested(self._before(step))
        is_gathering = self._plan(step, "barrier") and not self._plan(step, "progress_estimate")
        return self._is_converged(self._before(step) if is_gathering else step)

    def _is_converged(self, last):
        if not self._plan(last, "progress_estimate"):
            return False
        progress_estimates, entries, travelled, rounds = (
            np.zeros((self.blocks, 2)),
            np.zeros(self.blocks),
            0.0,
            [],
        )
        for step in sorted(step for step in self._steps if self._first < step <= last):
            if self._plan(step, "closes") or (
                self._plan(step, "refit") and not self._plan(step, "progress_estimate")
            ):
                continue
            heard = self._reports[step]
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

    def _blocks_of(self, step):
        return {block for block, _ in self._steps.get(step, ())}
