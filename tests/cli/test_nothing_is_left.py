"""Seeded histories of a dataset. What was erased, dropped or deleted is nowhere, and all other rows stay."""

import contextlib
import random
import tempfile
import time
from collections import Counter
from datetime import date, timedelta
from pathlib import Path

import pytest

from elastic_cp import Cluster, InputError, erase
from tests.cli.buckets import loopback_bucket
from tests.cli.searching import places_of
from tests.tensor.reading_support import save

COLUMNS = ("card", "account", "station", "time", "fare", "trip")
MODES = ["card", "account", "station", "time:hour-of-week"]
REGULARS, STAFF = [f"CARD-{number:03}-X" for number in range(40)], "STAFF-CARD-X"
STAFF_ACCOUNT = "STAFF-ACCOUNT-X"
LATEST = "s3://lake/results/latest"


def day(number):
    return str(date(2025, 3, 3) + timedelta(number))


class History:
    def __init__(self, seed, folder, cluster, bucket):
        self.draw, self.folder, self.cluster, self.bucket = random.Random(seed), folder, cluster, bucket
        self.dataset, self.key = cluster.dataset("taps"), ["card", "trip"] if seed % 2 else None
        self.sent, self.erased, self.first_day, self.weeks = [], set(), 0, 0
        self.results, self.fits, self.urls = [], [], set()

    def rows(self):
        kept = (row for row in self.sent if row[4] != "staff" and row[0] != STAFF)
        return [row for row in kept if row[3] >= day(self.first_day) and self.erased.isdisjoint(row)]

    def add(self):
        """Each day has a visitor who rides only then, and another whom the filter leaves out."""
        draw, rows, days = self.draw, [], range(7 * self.weeks, 7 * self.weeks + 7)
        for at in days:
            for card in (*REGULARS, STAFF, f"ONCE-{at:02}-X", f"LEFT-{at:02}-X"):
                clock = f"{day(at)} {draw.randrange(6, 23):02}:{draw.randrange(60):02}:07"
                fare, trip = "staff" if card.startswith("LEFT") else "adult", len(self.sent) + len(rows) + 50
                account = f"ACCOUNT-{REGULARS.index(card) // 2 if card in REGULARS else 99:02}-X"
                account = STAFF_ACCOUNT if card == STAFF else account
                rows.append((card, account, f"S{draw.randrange(4)}", clock, fare, trip))
        save(
            path := self.folder / f"{self.weeks}.csv",
            dict(zip(COLUMNS, map(list, zip(*rows, strict=True)), strict=True)),
        )
        blocked = [*REGULARS[:12], f"ONCE-{days[0]:02}-X"]
        self.dataset.add(
            path,
            modes=list(COLUMNS[:4]),
            key=self.key,
            no_key=not self.key,
            where=["fare!=staff", f"card!={STAFF}", f"account!={STAFF_ACCOUNT}"],
            unknown=[
                {"card": card, "start": day(days[0]), "end": f"{day(days[0])} 05:00"} for card in blocked
            ],
            upload=draw.random() < 0.5,
        )
        self.sent, self.weeks = self.sent + rows, self.weeks + 1

    def add_in_vain(self):
        rows = dict(zip(COLUMNS, ([cell] * 2 for cell in self.sent[0]), strict=True))
        save(path := self.folder / "bad.csv", rows | {"time": [self.sent[0][3], REGULARS[0]]})
        with pytest.raises(InputError, match=REGULARS[0]):
            self.dataset.add(path)

    def fit(self):
        """Its result also goes to the bucket, by itself and over the last. A keyed one starts there."""
        start = {"warm_start": LATEST if self.key else self.results[-1]} if self.results else {}
        job = self.cluster.submit(self.dataset, 1, modes=MODES, **start)
        job.wait()
        self.results.append(self.folder / "results" / str(len(self.results)))
        self.fits.append(job.id)
        self.fitted = {label.encode() for row in self.rows() for label in row[:2]}
        assert job.export(self.results[-1]).summary.total == len(self.rows())
        assert not places_of([label.encode() for label in self.erased], self.results[-1])
        for url in (f"s3://lake/results/{job.id}", LATEST):
            job.export(url, overwrite=True)
            self.urls.add(url)

    def objects(self):
        """A folder with all that the bucket holds."""
        assert not self.bucket.unfinished("")
        folder = Path(tempfile.mkdtemp(dir=self.folder))
        for number, (key, content) in enumerate(self.bucket.versions("")):
            (folder / f"{number} {key.replace('/', ' ')}").write_bytes(content)
        return folder

    def erase(self):
        """A fit comes before the earlier results are seen to."""
        cards = [REGULARS[0], STAFF, *self.draw.sample(REGULARS[:16], 3)]
        labels, earlier = (
            {"card": cards, "account": [STAFF_ACCOUNT, f"ACCOUNT-{self.draw.randrange(10, 20)}-X"]},
            [*self.results, *self.urls - {LATEST}],
        )
        new = [label.encode() for own in labels.values() for label in own if label not in self.erased]
        # Only the filters name the staff. An add writes their account down, but not their card.
        assert places_of(new, self.folder / "cluster").keys() >= set(new) - {STAFF.encode()}
        assert places_of(new, self.objects()).keys() >= set(new) & self.fitted != set()
        self.dataset.erase(labels)
        self.erased.update(*labels.values())
        self.fit()
        for result in earlier:
            erase(result, labels)
        for job in self.dataset.show().jobs_before_erasure:
            self.cluster.delete(job)
        assert self.fits[-1] in {each.job for each in self.cluster.jobs()}
        self.require_gone([label.encode() for label in self.erased], self.folder / "results", self.objects())

    def drop(self):
        """Fits keep what they have read, so they go too."""
        self.first_day = max(self.first_day, self.draw.randrange(7 * self.weeks - 5, 7 * self.weeks - 1))
        self.dataset.drop(day(self.first_day), yes=True)
        for job in {each.job for each in self.cluster.jobs()}.intersection(self.fits):
            self.cluster.delete(job)
        self.require_gone(
            [f"{kind}-{at:02}-X".encode() for kind in ("ONCE", "LEFT") for at in range(self.first_day)]
        )

    def require_gone(self, needles, *others):
        deadline = time.monotonic() + 60
        while left := self.pending() or places_of(needles, self.folder / "cluster", *others):
            assert time.monotonic() < deadline, left
            time.sleep(0.5)

    def pending(self):
        return [state.erasure for state in self.cluster.datasets() if state.erasure]


@pytest.mark.parametrize("seed", range(2))
def test_what_must_be_gone_is_nowhere(tmp_path, seed):
    with (
        loopback_bucket(tmp_path) as bucket,
        Cluster.up(tmp_path / "cluster", 2) as cluster,
        contextlib.ExitStack() as stack,
    ):
        stack.callback(cluster.down)
        history = History(seed, tmp_path, cluster, bucket)
        steps = history.draw.sample(["add", "add", "fit", "erase", "erase", "drop"], 6)
        for step in ("add", "add_in_vain", "fit", *steps, "add"):
            getattr(history, step)()
            assert history.dataset.show().rows_by_day == Counter(row[3][:10] for row in history.rows())
        history.require_gone([label.encode() for label in history.erased])
        salt = history.dataset._record().salt
        assert places_of([salt], tmp_path / "cluster")
        if seed:  # A plain deletion keeps the salt, and no row.
            visitor = [f"ONCE-{7 * history.weeks - 1:02}-X".encode()]
            assert places_of(visitor, tmp_path / "cluster")
            history.dataset.delete()
            history.require_gone(visitor)
        history.dataset.delete(forget_erasures=True)
        history.require_gone([salt])
