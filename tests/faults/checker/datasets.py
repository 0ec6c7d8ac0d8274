"""D1 to D4. Each version's rows are worked out from the input and from the changes that were confirmed."""

import math
import re
from collections import Counter, defaultdict
from datetime import date, datetime

import numpy as np

from tests.faults.checker import zones
from tests.faults.checker.files import copies_in
from tests.simulation.checkers.changes import Contents
from tests.simulation.feeds import Feed, Row

DURABLE = "D1 a dataset's version is on two machines"
ONCE = "D1 a confirmed change makes one version, with the right rows"
REFUSED = "D1 a sound change is not called bad input"
SHOWN = "D1 a confirmed change is never taken back"
REPLACED = "D1 a dataset's lost copies are replaced"
TENSOR = "D2, D3 a fit has the tensor of the version that it names"
PURGED = "D4 only the last version's files are left"


def check(record, findings, clock_error_s):
    if not record["feed"]:
        return
    versions = _versions(record, findings)
    _check_shown(record, versions, findings)
    for fit in (each for each in record["dataset fit"] if each["reply"]):
        result, known = fit["reply"], versions[fit["dataset"]]
        is_latest = result["read"] == _confirmed_by(record, fit["dataset"], fit["began"]) < len(known)
        findings.require(is_latest and _is_fit_of(result, known[result["read"]]), TENSOR, result["job"])
    copies, seen = copies_in(record), set()
    for commit in record["dataset"]:
        for file in commit["files"].items() - seen:
            made = [copy for copy in copies[file] if copy["t"] <= commit["t"] + clock_error_s]
            findings.require(len({copy["machine"] for copy in made}) >= 2, DURABLE, file[0])
            zones.check_file(record, file[0], made, commit["t"], findings)
            seen.add(file)
    if record["audit"] and record["dataset"]:
        disks = {event["machine"]: event["files"] for event in record["audit"]}.values()
        findings.require(not (short := lacking(record, disks)), REPLACED, short[:3])
        findings.require(not (left := litter(record, disks)), PURGED, left[:3])


def lacking(record, disks):
    return [name for name, sound in _kept(record).items() if sum(own.get(name) == sound for own in disks) < 2]


def litter(record, disks):
    names = {name for own in disks for name in own if name.startswith("dataset-")}
    names = {
        name for name in names if name.split("/")[1] != "records" and not _is_a_needed_receipt(record, name)
    }
    return sorted(names - _kept(record).keys())


def _is_a_needed_receipt(record, name):
    """That of a dataset's latest erasure, or one from before its deletion."""
    found = re.fullmatch("(.*)/erasures/([0-9]+)-.*", name)
    return found and any(
        each["id"] == found[1] and (int(found[2]) == each["erased_in"] or int(found[2]) < each["deleted_in"])
        for each in _last(record)
    )


def _last(record):
    return {
        each["name"]: each for each in sorted(record["dataset"], key=lambda each: each["version"])
    }.values()


def _kept(record):
    return {name: checksum for each in _last(record) for name, checksum in each["files"].items()}


def _versions(record, findings):
    files = {
        path: [Row(*row[:4], datetime.fromisoformat(row[4]), row[5]) for row in rows]
        for path, rows in record["feed"][0]["files"].items()
    }
    feed, versions = Feed(files, True, ""), defaultdict(lambda: [Contents()])
    for change in record["change"]:
        findings.require("InputError" not in (change["error"] or ""), REFUSED, change["error"])
        if reply := change["reply"]:
            own, before = versions[change["dataset"]], change.get("before")
            before = before and date.fromisoformat(before)
            own.append(own[-1].after(feed, change.get("files", ()), before, change.get("erased", ())))
            findings.require(
                (reply["version"], reply["rows"]) == (len(own) - 1, len(own[-1].rows)), ONCE, reply
            )
            faults = (each for each in record["fault"] if each["t"] < change["t"])
            findings.seen["changes under a fault"] += any(
                f.get("until", f["t"]) > change["began"] for f in faults
            )
    return versions


def _confirmed_by(record, name, t):
    return sum(bool(each["reply"]) for each in record["change"] if each["dataset"] == name and each["t"] < t)


def _check_shown(record, versions, findings):
    deleted_at = {each["dataset"]: each["began"] for each in reversed(record["dataset delete"])}
    for answer in (each for each in record["datasets"] if each["reply"] is not None):
        shown = {each["name"]: (each["version"], each["rows"]) for each in answer["reply"]}
        for name, own in versions.items():
            if answer["t"] < deleted_at.get(name, math.inf):
                allowed = [(number, len(each.rows)) for number, each in enumerate(own)]
                is_right = shown.get(name, (0, 0)) in allowed[_confirmed_by(record, name, answer["began"]) :]
                findings.require(is_right, SHOWN, f"{name} at {answer['t']:.3f}: {shown.get(name)}")


def _is_fit_of(result, contents):
    cells = Counter()
    for *_, row in contents.rows:
        cells[row[:3]] += row.count
    labels = list(zip(*cells, strict=True))
    if result["nnz"] != len(cells) or list(map(sorted, result["labels"])) != [
        sorted({*own}) for own in labels
    ]:
        return False
    factors, weights = [np.asarray(each, float) for each in result["factors"]], np.array(result["weights"])
    places = [{label: row for row, label in enumerate(own)} for own in result["labels"]]
    rows = [f[[at[label] for label in own]] for f, at, own in zip(factors, places, labels, strict=True)]
    total = np.prod([each.sum(axis=0) for each in factors], axis=0) @ weights
    loss = total - np.dot(list(cells.values()), np.log(np.prod(rows, axis=0) @ weights))
    return math.isclose(loss, result["loss"], rel_tol=1e-4)
