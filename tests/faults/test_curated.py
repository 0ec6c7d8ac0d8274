"""The long test's datasets and zones, in short. Each of their rules must also catch a forgery."""

import copy

from tests.faults.chaos import Chaos
from tests.faults.checker import datasets, zones
from tests.faults.checker.findings import Findings
from tests.faults.curator import Curator
from tests.faults.record import Record
from tests.faults.scenario import scenario
from tests.faults.testbed import until


def answers(record, kind):
    return [event["reply"] for event in record[kind] if event["reply"]]


FORGERIES = {
    datasets.DURABLE: lambda record: [event.update(machine="m0") for event in record["stored"]],
    zones.RULE: lambda record: [event.update(zone="z0") for event in record["stored"]],
    datasets.ONCE: lambda record: answers(record, "change")[1].update(rows=1),
    datasets.REFUSED: lambda record: record["change"][0].update(error="InputError: no"),
    datasets.SHOWN: lambda record: answers(record, "datasets")[-1].clear(),
    datasets.TENSOR: lambda record: answers(record, "dataset fit")[0]["labels"][0].reverse(),
    datasets.REPLACED: lambda record: [event["files"].clear() for event in record["audit"][1:]],
    datasets.PURGED: lambda record: record["audit"][0]["files"].update({"dataset-1/1/notes": 1}),
}


def test_a_dataset_is_changed_and_fitted_while_a_zone_goes_and_returns(tmp_path):
    with (
        scenario(tmp_path, 4, environment={"FAULTS_ZONES": "2"}) as s,
        Curator(s.clients, s.bed.data) as curator,
    ):
        Chaos(s.bed, s.clients, 0, 0).do_bring_a_zone_back_during_a_change()
        s.finish(s.submit())
        assert until(lambda: curator.rounds)
    assert s.findings.seen["changes under a fault"] and s.findings.checked.keys() >= FORGERIES.keys()
    sound = Record(s.bed.record)
    for rule, forge in FORGERIES.items():
        forge(record := copy.deepcopy(sound))
        datasets.check(record, findings := Findings(), 0.0)
        assert rule in findings.broken
