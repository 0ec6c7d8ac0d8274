"""For each rule of the checker, a change to a sound record that the rule must catch."""

import copy
import itertools
import math
import pickle
from types import SimpleNamespace

from tests.faults.checker import Ledger
from tests.faults.checker.findings import Findings

FORGERIES = []
"""Pairs of a rule, and a function that changes a `Story`."""


def breaks(*rules):
    def register(forge):
        FORGERIES.extend((rule, forge) for rule in rules)
        return forge

    return register


class Story:
    """A private copy of a record of three jobs: one that recovered, a warm start, and a deleted one."""

    def __init__(self, record):
        self._record, self._copies = record, {}
        self.job, self.warm, self.deleted = (submit["reply"] for submit in record["submit"])
        # A fault's real timing must decide nothing here.
        self["fault"].clear()
        ledger = Ledger(self, Findings())
        self.history = ledger.histories[self.job]
        self.first, *_, self.last = (event for (job, _), event in ledger.commits.items() if job == self.job)
        self.file = next(iter(self.last["latest"]["files"]))

    def __getitem__(self, kind):
        if kind not in self._copies:
            # Far quicker than deepcopy, which took most of the test's time.
            self._copies[kind] = pickle.loads(pickle.dumps(self._record[kind], protocol=4))
        return self._copies[kind]

    def where(self, kind, **fields):
        return [event for event in self[kind] if fields.items() <= event.items()]

    def answer(self, kind, job=None):
        """The last that a client got."""
        return self.where(kind, job=job or self.job, error=None)[-1]

    def results(self, job=None):
        return [event["reply"] for event in self.where("export", job=job or self.job, error=None)]

    def repeat(self, event, **changes):
        """Adds a copy of the event, by default an hour later."""
        later = {key: event[key] + 3600 for key in ("t", "began") if key in event}
        self[event["kind"]].append(added := copy.deepcopy(event) | later | changes)
        return added

    def revise(self, **changes):
        """Adds a revision after the job's last, and returns its manifest."""
        return self.repeat(self.history[-1], revision=self.history[-1]["revision"] + 1, **changes)["latest"]

    def in_first_epoch(self, kind):
        return self.where(kind, job=self.job, epoch=self.first["latest"]["epoch"])

    def in_last_epoch(self, kind):
        return self.where(kind, job=self.job, epoch=self.last["latest"]["epoch"])

    def leave_out_a_block(self, step):
        for event in self.where("step", job=self.job, step=step):
            event["exchanges"] = [exchange for exchange in event["exchanges"] if exchange[0] != 1]

    def silence_owners(self, began, until):
        silent = [event["node"] for event in self.in_first_epoch("start")]
        self["fault"].append({"what": "pause", "t": began, "until": until, "silent": silent})

    def held_export(self):
        """The first export of the deleted job. That was running, so the export held its version."""
        event = self.where("export", job=self.deleted, error=None)[0]
        trace = event["trace"]
        ((folder, read),) = trace["reads"].items()
        key = trace["swaps"][0]["adds"]
        revisions = [each for each in self.revisions(self.deleted) if key in each["holds"]]
        return SimpleNamespace(
            event=event, trace=trace, folder=folder, read=read, key=key, revisions=revisions
        )

    def revisions(self, job):
        """Every sighting, by a node or by an export."""
        traced = [each for export in self.where("export", job=job) for each in export["trace"]["revisions"]]
        return self.where("ledger", job=job) + traced

    def give_up_under_export(self, **changes):
        """During the held export's requests, the job drops its versions and a node removes the files."""
        held = self.held_export()
        last = max(held.revisions, key=lambda each: each["revision"])
        held.trace["swaps"].pop()
        held.trace["revisions"].append(
            last | {"revision": last["revision"] + 0.5, "t": held.read["until"] - 2e-6}
        )
        for each in self.revisions(self.deleted):
            if each["revision"] > last["revision"]:
                each.update(changes, kept=[], holds={})
        self["deleted"].append({"node": "any", "name": held.folder, "t": held.read["until"] - 1e-6})

    def disks(self):
        return list({event["machine"]: event["files"] for event in self["audit"]}.values())


def doubled(rows):
    return {mode: 2 * each for mode, each in rows.items()}


@breaks("P5 a revision of the ledger has one value")
def two_ledgers(story):
    story.repeat(story.last, state="failed")


@breaks("P5 epochs never go back")
def an_earlier_epoch(story):
    story.revise(epoch=0)


@breaks("P1 the latest version never goes back")
def an_earlier_version_in_the_ledger(story):
    story.revise(latest=story.first["latest"])


@breaks("P5 an ended epoch saves nothing")
def a_late_commit(story):
    story.revise(latest=story.first["latest"] | {"version": 1000})


@breaks("P4 every block exchanges afresh before convergence")
def convergence_with_a_silent_block(story):
    latest = story.revise()
    latest["version"] += 1
    latest["sequences"][1:] = [sequence + 1 for sequence in latest["sequences"][1:]]


@breaks("P1 recovery resumes from the latest saved version or a later step")
def a_recovery_from_other_rows(story):
    start = story.where("start", job=story.job, epoch=story.last["latest"]["epoch"], shard=0)[-1]
    start["rows"] = doubled(start["rows"])


@breaks("P2 lost private rows are refitted")
def a_resumption_with_other_private_rows(story):
    """The ledger is made to forget its version, so that the epoch counts as resumed from memory."""
    epoch = story.last["latest"]["epoch"]
    next(event for event in story.history if event["epoch"] == epoch)["latest"] = None
    start = max(story.in_last_epoch("start"), key=lambda event: event["shard"])
    start["rows"] = doubled(start["rows"])
    story["refitted"].clear()


@breaks("P2 the center holds each block's counts once")
def a_block_that_is_counted_twice(story):
    for event in story.where("step", job=story.warm):
        if event["rule"]["mass"] is not None:
            event["rule"]["mass"] = 4 / 3 * event["rule"]["mass"]


@breaks("P2 every owner gets the same weights")
def other_weights_for_one_owner(story):
    story.repeat(story.in_first_epoch("step")[0], rule={})


@breaks("P2 no exchange is in two steps")
def an_exchange_in_a_second_step(story):
    story.repeat(story.in_first_epoch("step")[0], step=1000)


@breaks("P2 a version is the center as of one step")
def a_saved_shard_with_other_rows(story):
    for stored in story.where("stored", name=story.file):
        stored["sketch"] = doubled(stored["sketch"])


@breaks("P2 a version is the center as of one step")
def a_version_of_a_step_that_never_was(story):
    story.last["latest"]["step"] += 1000


@breaks("P2 rows are read as of a step")
def a_read_before_its_step(story):
    story.repeat(story.in_first_epoch("read")[-1], sequence=1000)


@breaks("P2 rows that are read hold each exchange once")
def a_read_of_other_rows(story):
    read = story.in_first_epoch("read")[0]
    read["sketch"] = doubled(read["sketch"])


@breaks("P2 a retry repeats its part")
def a_retry_with_another_part(story):
    story.repeat(story.in_first_epoch("staged")[0], part={})


@breaks("P2 a part arrives as it was sent")
def a_part_that_changes_on_its_way(story):
    sent = story.in_first_epoch("sent")[0]
    sent["sketch"] = doubled(sent["sketch"])


@breaks("P1 a saved version is on two machines")
def a_commit_before_the_second_copy(story):
    for stored in story.where("stored", name=story.file)[1:]:
        stored["t"] = story.last["t"] + 1


@breaks("P1 the latest version is not cleaned up")
def a_sweep_of_the_latest_version(story):
    folder = story.file.rpartition("/")[0]
    for stored in story.where("stored", name=story.file):
        story["deleted"].append({"node": stored["node"], "name": folder, "t": stored["t"] + 1e-6})


@breaks("P1 lost copies are replaced")
def one_copy_in_the_end(story):
    for files in story.disks()[1:]:
        del files[story.file]


@breaks("P1 a third copy follows")
def two_copies_in_the_end(story):
    del story.disks()[0][story.file]


@breaks("P1 no damaged copy is left")
def a_damaged_copy_in_the_end(story):
    story.disks()[0][story.file] += 1


@breaks("cleanup leaves only the kept versions")
def an_old_version_in_the_end(story):
    story.disks()[0].update(story.first["latest"]["files"])
    story.history[-1]["holds"] = {}


@breaks("a deleted job leaves no file")
def a_file_of_the_deleted_job(story):
    story.disks()[0][f"{story.deleted}/left"] = 0


@breaks("P3 versions never go back", "P3 a result is final")
def an_earlier_version_in_a_status(story):
    story.repeat(story.answer("status"))["reply"]["version"] -= 1


def _restart(story, **changes):
    """An hour after the job's last status, which it returns."""
    status = story.answer("status")
    story.repeat(status | {"kind": "restart", "reply": status["reply"] | {"version": None}} | changes)
    return status


def _later(story, status, hours, version):
    times = {key: status[key] + 3600 * hours for key in ("t", "began")}
    story.repeat(status, reply=status["reply"] | {"version": version}, **times)


@breaks("P3 versions never go back")
def no_version_without_a_restart(story):
    _later(story, story.answer("status"), 2, None)


@breaks("P3 versions never go back")
def no_version_after_a_refused_restart(story):
    _later(story, _restart(story, reply=None, error="it has a result"), 2, None)


@breaks("P3 versions never go back")
def no_version_after_the_restarted_job_had_one(story):
    _later(story, status := _restart(story), 2, 1000)
    _later(story, status, 3, None)


@breaks("P3 versions never go back")
def no_version_twice_after_one_unanswered_restart(story):
    status = _restart(story, reply=None, error="the ledger is unavailable")
    for hours, version in enumerate((None, 1000, None), 2):
        _later(story, status, hours, version)


@breaks("a restart gives up its versions")
def a_version_from_before_a_restart(story):
    _later(story, status := _restart(story), 2, status["reply"]["version"])


@breaks("P3 versions are listed in order")
def a_version_listed_twice(story):
    story.answer("versions")["reply"] *= 2


@breaks("P3 an export is the version asked")
def an_export_of_another_version(story):
    story.answer("export")["version"] = 1000


@breaks("P3 readers see only saved versions")
def an_unsaved_version_in_a_status(story):
    story.repeat(story.answer("status"))["reply"]["version"] += 1


@breaks("a fit is finite")
def an_infinite_fit(story):
    story.repeat(story.answer("status"))["reply"].update(version=1000, fit=-math.inf)


@breaks("P3 a version has one fit")
def a_second_fit(story):
    story.repeat(story.answer("status"))["reply"]["fit"] += 1e-9


@breaks("P5 faults fail no job")
def a_failed_job(story):
    story.answer("status")["reply"]["state"] = "failed"


@breaks("P5 an accepted job is never lost")
def a_forgotten_job(story):
    story.repeat(story.answer("status"), reply=None, error=f"InputError: there is no job {story.job}")


@breaks("a deleted job is gone")
def an_answer_about_the_deleted_job(story):
    story.repeat(story.answer("status", story.deleted))


@breaks("P4 only the last version converged")
def an_earlier_version_that_converged(story):
    story.repeat(story.answer("export"))["reply"].update(version=1, converged=True)


@breaks("P5 every job ends once the faults stop")
def a_job_that_never_ends(story):
    story["gave up"].append({"job": story.job, "last": None})


@breaks("P5 no internal error")
def a_traceback(story):
    story["crash"].append({"request": "Stage", "trace": "KeyError"})


@breaks("P4 a version always exports the same")
def a_second_export_with_other_rows(story):
    story.repeat(story.answer("export"))["reply"]["factors"][1] *= 2


@breaks("a partial tensor is never fitted")
def a_missing_entry(story):
    for result in story.results():
        result["nnz"] -= 1


@breaks("P4 an export is one version's rows")
def one_row_of_another_version(story):
    for result in story.results():
        result["factors"][1][0] += 1e-3


@breaks("P3 the loss matches a recomputation")
def a_loss_that_is_slightly_off(story):
    for result in story.results():
        result["loss"] *= 1.00001


@breaks("P3 the fit matches a recomputation", "P3 the fit follows from the recomputed loss")
def fits_that_are_slightly_off(story):
    for result in story.results() + story.results(story.deleted):
        result["fit"] += 1e-4


@breaks("P5 a converged fit is good", "further passes gain little")
def a_converged_fit_without_its_first_component(story):
    for result in story.results():
        result["weights"][0] = 0.0


@breaks("a job ends on, and goes back to, only its best version")
def an_end_below_the_first_version(story):
    story.last["latest"]["objective"] = story.first["latest"]["objective"] + 1


@breaks("a job ends as its ranks did, on the one that predicts best")
def a_rank_that_predicts_better(story):
    story.first["latest"].update(rank=1, outcome="converged", predictive_interval=[1.0, 1.0])


@breaks("a job ends as its ranks did, on the one that predicts best")
def a_smaller_rank_that_is_tied(story):
    _tie_with(story, 1, [0.39, 0.59])


@breaks("a job ends as its ranks did, on the one that predicts best")
def a_larger_rank_that_is_tied_but_likely_better(story):
    _tie_with(story, 1000, [0.5, 0.7])


def _tie_with(story, rank, interval):
    for event in filter(lambda each: each["latest"], story.history):
        event["latest"]["predictive_interval"] = [0.4, 0.6]
    story.first["latest"].update(rank=rank, outcome="converged", predictive_interval=interval)


@breaks("a job ends as its ranks did, on the one that predicts best")
def convergence_although_a_rank_was_stopped(story):
    story.first["latest"].update(rank=1, outcome="stopped", predictive_interval=[-1.0, -1.0])


@breaks("a job ends as its ranks did, on the one that predicts best")
def convergence_without_an_outcome(story):
    story.last["latest"]["outcome"] = None


@breaks("a failure in the search costs one generation at most")
def a_search_that_begins_again_after_a_version(story):
    story.repeat(story.where("trial", job=story.job)[0], epoch=story.last["epoch"])


@breaks("a failure in the search costs one generation at most")
def a_generation_that_follows_an_unwritten_one(story):
    story.repeat(story.where("trial", job=story.job)[-1], generation=1000)


@breaks("a failure in the search costs one generation at most")
def a_search_that_begins_again_although_a_node_has_its_model(story, stored_after_s=-1.0):
    trial = story.where("trial", job=story.job)[0]
    opened = story.where("opened", job=story.job, epoch=trial["epoch"])[0]
    story["stored"].append(
        opened | {"kind": "stored", "name": "model/0", "checksum": 0, "t": opened["t"] + stored_after_s}
    )
    opening = next(each for each in story.history if each["epoch"] >= trial["epoch"])
    opening["searches"] = {trial["rank"]: {"generations": 1, "done": False, "models": {"model/0": 0}}}


@breaks("only a tiny job leaves its search unsaved, for 3 s")
def an_unsaved_model_of_a_job_with_a_grid(story):
    trial = story.where("trial", job=story.job)[0]
    story["unsaved"].append(trial | {"name": f"found-{trial['rank']}-{trial['generation']}-0/0"})


@breaks("only a tiny job leaves its search unsaved, for 3 s")
def an_unsaved_model_of_a_late_generation(story):
    story["submit"][0]["options"] |= {"grid": None, "owners": None}
    trial = story.repeat(story.where("trial", job=story.job)[0], generation=1000)
    story["unsaved"].append(trial | {"name": f"found-{trial['rank']}-1000-0/0"})


@breaks("a generation's models are on two machines")
def a_model_with_one_copy(story):
    for stored in story["stored"]:
        if "found-" in stored["name"]:
            stored["machine"] = "one"


@breaks("training starts from the search's winner")
def a_start_from_another_model(story):
    for serve in story.in_first_epoch("serve"):
        serve["first_rows"] = "another"


@breaks("training starts from the search's winner")
def a_start_from_nothing(story):
    for serve in story.where("serve", job=story.job):
        serve["first_rows"] = None


@breaks("training starts from the search's winner")
def a_search_with_no_winner_and_no_time_limit(story):
    a_start_from_nothing(story)
    for revision in story.history:
        for search in revision["searches"].values():
            search["models"] = {}


@breaks("training starts from the search's winner")
def a_start_before_the_search_has_ended(story):
    for revision in story.history:
        for search in revision["searches"].values():
            search["done"] = False


@breaks("an epoch begins with every block")
def a_first_step_without_a_barrier(story):
    for work in story.in_last_epoch("work"):
        work["plan"]["barrier"] = False


@breaks("an epoch begins with the momentum of the step that it resumes from")
def momentum_that_is_lost_or_made_up(story):
    for work in story.in_last_epoch("work"):
        work["plan"]["momentum"] = 0.0 if work["plan"]["momentum"] else 0.75


@breaks("a step behind a barrier waits for every block")
def a_first_step_without_the_second_block(story):
    """Of an epoch that went on, since not every owner need hear of an epoch's last step."""
    epochs = (
        {each["step"] for each in steps("step")} for steps in (story.in_first_epoch, story.in_last_epoch)
    )
    story.leave_out_a_block(min(max(epochs, key=len)))


@breaks("the last step refits every block")
def a_refit_without_the_second_block(story):
    story.leave_out_a_block(story.last["latest"]["step"])


@breaks("the last step refits every block")
def a_refit_to_shared_rows_that_are_not_final(story):
    story.leave_out_a_block(story.last["latest"]["step"] - 1)
    for work in story.in_last_epoch("work"):
        work["step"] = min(work["step"], story.last["latest"]["step"] - 2)


@breaks("the last step refits every block")
def a_last_step_that_moves_shared_rows(story):
    story.repeat(story.in_last_epoch("staged")[-1], shard=1000, part={1: None})


@breaks("the last step refits every block", "a fit converges only at rest")
def an_end_among_the_first_steps(story):
    story.last["latest"].update(epoch=story.first["latest"]["epoch"], step=1)


@breaks("the final shared rows are built anew from every block's counts")
def a_closing_step_of_differences(story):
    for plan in (event["plan"] for event in story["sealed"] + story["work"] if event["plan"]):
        plan["anew"] &= not plan["closes"]


@breaks("a fit converges only at rest")
def convergence_while_the_loss_still_falls(story):
    for event in story.where("announced", job=story.job):
        if progress_estimate := event["report"]["progress_estimate"]:
            progress_estimate["loss"] -= (
                0.01 * abs(progress_estimate["null"] - progress_estimate["loss"]) * event["sequence"]
            )


@breaks("a fit converges only at rest")
def convergence_by_noisy_steps(story):
    for event in story.where("announced", job=story.job):
        event["report"]["precise"] = False


@breaks("a fit converges only at rest")
def convergence_without_a_progress_estimate(story):
    for plan in (event["plan"] for event in story["sealed"] + story["work"] if event["plan"]):
        plan["progress_estimate"] = False


@breaks("jobs start in order")
def a_later_job_that_starts_first(story):
    """By a millisecond."""
    turn = min(event["t"] for event in story.history if event["workers"])
    for event in story.where("ledger", job=story.warm):
        event["t"] = turn - 0.001


@breaks("a failure disturbs only the jobs that used the machine")
def a_stall_for_another_jobs_machine(story):
    for before, after in itertools.pairwise(story.history):
        if (before["state"], after["state"]) == ("running", "stalled"):
            story["fault"].append(
                {"what": "pause", "t": before["t"], "until": after["t"], "silent": ["other"]}
            )


@breaks("a warm start names its origin")
def a_warm_start_without_its_origin(story):
    for result in story.results(story.warm):
        result["warm_start"] = None


@breaks("a warm start keeps the components' order")
def a_warm_start_with_other_numbers(story):
    """Each component gets the number of the one that is least like it."""
    for result in story.results(story.warm):
        likeness = math.prod(rows.T @ rows for rows in result["factors"][1:])
        result["factors"] = [rows[:, likeness.argmin(axis=0)] for rows in result["factors"]]


@breaks("cleanup spares a version that is being exported")
def a_sweep_during_an_export(story):
    held = story.held_export()
    story["deleted"].append({"node": "any", "name": held.folder, "t": held.read["until"] - 1e-6})


@breaks("cleanup spares a version that is being exported")
def one_file_removed_during_an_export(story):
    held = story.held_export()
    story["deleted"].append({"node": "any", "name": f"{held.folder}/0", "t": held.read["began"]})


@breaks("cleanup spares a version that is being exported")
def a_sweep_during_an_export_that_then_fails(story):
    a_sweep_during_an_export(story)
    story.held_export().event.update(reply=None, error="Stalled")


@breaks("cleanup spares a version that is being exported")
def a_sweep_during_the_export_of_a_final_version(story):
    """The job's last export to end may be an earlier one, which held its version and has let it go."""
    exports = story.where("export", job=story.job, error=None)
    folder, t = story.file.rpartition("/")[0], next(e["t"] for e in exports if not e["trace"]["swaps"])
    story["deleted"].append({"node": "any", "name": folder, "t": t - 1e-6})


@breaks("cleanup spares a version that is being exported")
def a_held_version_that_the_ledger_drops(story):
    for revision in story.held_export().revisions:
        revision["kept"] = []


@breaks("cleanup spares a version that is being exported", "a hold ends only by its own export")
def a_restart_that_nobody_asked_for(story):
    story.give_up_under_export(run=1)


@breaks("cleanup spares a version that is being exported", "a hold ends only by its own export")
def a_delete_before_anybody_asked_for_it(story):
    story.give_up_under_export(is_deleted=True)


@breaks("a hold ends only by its own export")
def a_hold_that_another_writer_drops(story):
    story.held_export().trace["swaps"].pop()


@breaks("a hold ends only by its own export")
def a_hold_that_is_lost_before_its_release(story):
    story.held_export().trace["swaps"][-1]["replaces"] += 1


@breaks("a hold ends only by its own export")
def a_hold_that_expires_under_a_live_export(story):
    story.held_export().event["began"] -= 3600
    story.held_export().event["t"] += 3600
    a_hold_that_another_writer_drops(story)


@breaks("an export lets go only when it has its files")
def a_release_before_the_last_file(story):
    held = story.held_export()
    held.trace["swaps"][-1]["t"] = held.read["until"] - 1e-6


@breaks("an export holds its version")
def an_export_that_never_holds(story):
    story.held_export().trace["swaps"].clear()


@breaks("an export holds its version")
def a_hold_on_another_version(story):
    held = story.held_export()
    for revision in held.revisions:
        revision["holds"][held.key] += 1


@breaks("an export holds its version")
def a_request_before_the_hold(story):
    held = story.held_export()
    held.read["began"] = held.trace["swaps"][0]["t"]


@breaks("P4 nothing is saved while a shard is unreachable")
def a_commit_with_silent_owners(story):
    story.silence_owners(0.0, story.first["t"] + 1)


@breaks("P4 nothing is saved while a shard is unreachable")
def a_commit_with_owners_that_never_woke(story):
    story.silence_owners(story.in_first_epoch("start")[0]["t"] + 1e-6, None)
    del story["fault"][0]["until"]


@breaks("P4 a stall shows within 5 s", "P4 a client is told within 5 s", "P4 a stall stays shown")
def a_job_that_says_running_with_silent_owners(story):
    t, status = story.first["t"], story.answer("status")
    status["reply"].update(state="running", epoch=story.first["epoch"])
    story["status"][:] = [status | {"began": t + 5.1, "t": t + 5.2}]
    story.silence_owners(t, t + 8)


@breaks("P4 with every holder lost, a job stalls and never answers")
def an_export_with_every_holder_lost(story):
    story.repeat(story.answer("status"))["reply"].update(state="stalled", ended=False)
    story.repeat(story.answer("export"), version=None)
    story["fault"].append({"what": "loss", "t": story.last["t"] + 1800, "until": math.inf, "lost": story.job})
