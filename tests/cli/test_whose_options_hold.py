"""Seeded mixes of a dataset's, a fit's and a later command's options, held against rows that pandas chose."""

import random
from typing import NamedTuple

import pandas as pd
import pytest

from elastic_cp import InputError, anomalies, assign, expected, fit, verify
from tests.cli.alike_weeks import MODES, Outage, at, period, week

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")
FILTERS = {
    "fare!=student": lambda taps: taps.fare != "student",
    "fare!=single": lambda taps: taps.fare != "single",
    "station!=Stop 04": lambda taps: taps.station != "Stop 04",
    "time:hour=6..20": lambda taps: taps.time.dt.hour.between(6, 20),
}


class Word(NamedTuple):
    """What one command says. None says nothing."""

    where: list[str] | None
    outages: list[Outage] | None

    @staticmethod
    def drawn(chance, station, like=None):
        where = chance.choice([None, chance.sample(sorted(FILTERS), 1), like and like.where])
        outages = [Outage(station, at(day, 7), at(day + 1)) for day in (chance.randrange(7), 9)]
        return Word(where, chance.choice([None, outages]))

    @property
    def options(self):
        return {"where": self.where, "unknown": self.outages and [own.listed[0] for own in self.outages]}


def kept(taps, where, outages):
    for text in where:
        taps = taps[FILTERS[text](taps)]
    for outage in outages:
        taps = outage.taken_from(taps)
    return taps


def column(text):
    return text.partition("=")[0].rstrip("!")


def filters(said, own, added, stored):
    where = [*(said or own.where or ())]
    if stored:
        return where + (stored.where or [])
    return where + [text for text in added.where or () if column(text) not in map(column, said or ())]


@pytest.mark.parametrize("seed", range(8))
def test_every_command_reads_the_rows_that_the_manual_says(cluster, tmp_path, seed):
    chance, before, after = random.Random(seed), week(0, cards=150), week(1, cards=150)
    after = Outage("Stop 03", at(7), at(13)).taken_from(after)  # So that there is an anomaly.
    added = Word.drawn(chance, "Stop 00")._replace(where=[sorted(FILTERS)[seed % 4]] if seed else None)
    own, elsewhere = Word.drawn(chance, "Stop 01", added), Word.drawn(chance, "Stop 02")
    same, other = (cluster.dataset(f"{name}-{seed}") for name in ("same", "other"))
    same.add(before, modes=list(before), **added.options)
    first = fit(same, 1, cluster=cluster, modes=MODES, **period(0), **own.options)
    same.add(after)
    other.add(after, modes=list(after), **elsewhere.options)
    after.to_parquet(path := tmp_path / "after.parquet")

    handed_on = own.outages or []  # A dataset's outages hold only where that dataset is read.
    fitted = kept(before, [*(added.where or ()), *(own.where or ())], [*(added.outages or ()), *handed_on])
    assert first.summary.total == len(fitted)
    assert all(verify(first, data, cluster=cluster).agrees for data in (same, before))
    for number, (data, stored) in enumerate([(same, added), (other, elsewhere), (path, None)]):
        said = Word.drawn(chance, "Stop 05")
        where = filters(said.where, own, added, stored)
        outages = [*(said.outages or handed_on), *((stored and stored.outages) or ())]
        rows, asked = kept(after, where, outages), {"cluster": cluster, **period(7), **said.options}

        second = fit(data, warm_start=first, **asked)
        assert second.summary.total == len(rows)
        assert verify(second, data, cluster=cluster).agrees
        sums = expected(second, ["fare"], beside=data, cluster=cluster, **period(7)).to_pandas()
        assert sums.set_index("fare").observed.to_dict() == rows.fare.value_counts().to_dict()
        cards = pd.read_parquet(assign(first, data, out=tmp_path / str(number), **asked))
        assert {*cards.label} == {*rows.card}
        plain, earlier = period(7) | Word("", outages or None).options, {*filters(None, own, added, None)}
        if earlier != {*where}:
            seeming = "new" if earlier - {*where} else "missing"
            with pytest.raises(InputError, match=f"the rest would seem to be {seeming}"):
                anomalies(first, data, "station", **asked)
            asked, plain = (each | {"read_alike": True} for each in (asked, plain))
        found, due = (
            anomalies(first, data, "station", **asked),
            anomalies(first, rows, "station", cluster=cluster, **plain),
        )
        assert [(own.labels, own.observed) for own in found] == [(own.labels, own.observed) for own in due]
        assert found
