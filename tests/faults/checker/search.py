"""The search goes on from the ledger's last generation, and training starts from what it found."""

import itertools
import math
import re
from collections import Counter, defaultdict

NOT_BEGUN = {"generations": 0, "done": False, "models": {}}
WITHOUT_SEARCH = ("gamma", "rayleigh")
LOG_LINKS, THEIR_SHARE = ("poisson-log", "bernoulli-logit"), 1 / 4
"""Of a time limit. From then on their trials may be dropped, which leaves no winner."""
UNSAVED, UNSAVED_S = "only a tiny job leaves its search unsaved, for 3 s", 3.0


def check(record, ledger, findings, clock_error_s):
    _check_unsaved(record, findings, clock_error_s)
    _check_generations(record, ledger, findings)
    _check_starts(record, ledger, findings)


def _check_unsaved(record, findings, clock_error_s):
    """The 3 s begin before any trial, and the coordinator chooses after a trial of the model's generation."""
    asked = {submit["reply"]: submit["options"] for submit in record["submit"]}
    began = {}
    for trial in sorted(record["trial"], key=lambda each: each["t"]):
        for key in (trial["job"], (trial["job"], trial["epoch"], trial["generation"])):
            began.setdefault(key, trial["t"])
    for model in record["unsaved"]:
        job, generation = model["job"], int(re.search("found-[0-9]+-([0-9]+)-", model["name"])[1])
        options = asked.get(job, {})
        is_large = (
            any(map(options.get, ("grid", "owners", "ranks"))) or options.get("loss", "poisson") != "poisson"
        )
        after_s = began.get((job, model["epoch"], generation), math.inf) - began.get(job, 0)
        findings.require(
            not is_large and after_s < UNSAVED_S + clock_error_s,
            UNSAVED,
            f"{model['name']} after {after_s:.1f} s, with {options}",
        )


def _check_generations(record, ledger, findings):
    """A search may begin again only if no node had stored one of its models when it joined the epoch."""
    generations, opened, holders = defaultdict(set), defaultdict(dict), defaultdict(list)
    for event in record["trial"]:
        generations[event["job"], event["epoch"], event["rank"]].add(event["generation"])
    for event in record["opened"]:
        opened[event["job"], event["epoch"]].setdefault(event["node"], event["t"])
    for event in record["stored"]:
        holders[event["name"]].append((event["node"], event["t"]))

    ranks = ((e["job"], e["epoch"], e["rank"]) for e in sorted(record["trial"], key=lambda e: e["job"]))
    returned_to = {key[:2] for key, n in Counter(key for key, _ in itertools.groupby(ranks)).items() if n > 1}
    findings.seen["epochs that searched ranks side by side"] = len(returned_to)
    for (job, epoch, rank), begun in generations.items():
        opening = ledger.opening(job, epoch)
        search = opening["searches"].get(rank, NOT_BEGUN)
        joined = opened[job, epoch]
        is_lost = any(
            not any(at < joined.get(node, -math.inf) for node, at in holders[name])
            for name in search["models"]
        )
        goes_on = min(begun) >= search["generations"] and not search["done"]
        has_version = opening["latest"] and opening["latest"]["rank"] >= rank
        written = {each["generations"] for each in _searches(ledger, job, epoch, rank)}
        if _unsaved(record, job, epoch):  # Then it must write every generation from the first that it does.
            written |= set(range(min(written - {0}, default=max(begun) + 1)))
        findings.require(
            (goes_on or is_lost) and not has_version and begun - {0} <= written,
            "a failure in the search costs one generation at most",
            f"job {job}, epoch {epoch} ran generations {sorted(begun)} after {search}, and wrote {written}",
        )
        findings.seen["searches that went on after a failure"] += bool(goes_on and search["generations"])


def _check_starts(record, ledger, findings):
    """After a fit's first epoch, an owner that is given no rows has them from a worker's memory."""
    from_the_start = {(event["job"], event["epoch"]) for event in record["work"] if not event["step"]}
    given = set()
    for serve in record["serve"]:
        job, epoch, rank, rows = (serve[field] for field in ("job", "epoch", "rank", "first_rows"))
        is_searched = serve["problem"]["settings"]["loss"] not in WITHOUT_SEARCH
        if not (is_searched and serve["shared"] and (job, epoch) in from_the_start):
            continue
        done = [search for search in _searches(ledger, job, epoch, rank) if search["done"]]
        winners = [name for search in done for name in search["models"]]
        if rows or (done and not winners and _had_no_time(record, ledger, job, serve["t"])):
            given.add((job, rank))
        is_winner = rows in winners if winners else serve["problem"]["warm"]
        is_unsaved = not winners and rows in _unsaved(record, job, epoch)
        findings.require(
            is_unsaved or (done and (is_winner if rows else (job, rank) in given)),
            "training starts from the search's winner",
            f"job {job}, epoch {epoch}: {rows} after {done[-1:]}",
        )


def _unsaved(record, job, epoch):
    """The models that a tiny job has kept in memory. It may do so only in its first epoch with a search."""
    first = min((each["epoch"] for each in record["trial"] if each["job"] == job), default=None)
    return {
        each["name"] for each in record["unsaved"] if each["job"] == job and each["epoch"] == epoch == first
    }


def _had_no_time(record, ledger, job, ended_at):
    options = next((submit["options"] for submit in record["submit"] if submit["reply"] == job), {})
    began_at = next(each["t"] for each in ledger.histories[job] if each["epoch"])
    limit_s = options.get("time_limit")
    return limit_s and options["loss"] in LOG_LINKS and ended_at - began_at >= THEIR_SHARE * limit_s


def _searches(ledger, job, epoch, rank):
    return [each["searches"].get(rank, NOT_BEGUN) for each in ledger.histories[job] if each["epoch"] == epoch]
