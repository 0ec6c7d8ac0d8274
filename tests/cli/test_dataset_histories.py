"""After any history of untidy files, a dataset has the tensor of a fit of its files, and DuckDB's.

The files have the names under which they were added. Or else the add and the fit both refuse, and the
step is taken back. The cluster has more nodes than an add takes.
Set DATASET_HISTORIES for more seeds.
"""

import os
import random
import shutil
from datetime import datetime, time

import duckdb
import pyarrow as pa
import pytest

from elastic_cp import InputError, fit, verify
from tests.cli.dataset_support import (
    FITTED,
    KEY,
    STATIONS,
    STORED,
    as_columns,
    changed,
    day,
    taps,
    timed,
    write,
)
from tests.cli.spread_cluster import spread_cluster

STEPS = 7
ISO, DAY_FIRST, MONTH_FIRST = "%Y-%m-%d %H:%M:%S", "%d/%m/%Y %H:%M:%S", "%m/%d/%Y %H:%M:%S"
TIDY = ["next_day", "other_writer", "tiny_file", "table", "moved_folder", "outage", "without_seconds"]
REPEATS = ["corrections", "late_file", "sent_again", "renamed_file", "again_without_seconds"]
UNTIDY = ["respelled_cards", "respelled_keys", "other_date_order"]


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with spread_cluster(tmp_path_factory.mktemp("cluster"), 5) as running:
        yield running


class History:
    """Each step changes the feed's folder, and returns what an add must be given at least."""

    def __init__(self, seed, root):
        self.rng, self.root, self.folder = random.Random(seed), root, root / "m"
        self.form, self.is_numbered = [ISO, DAY_FIRST][seed // 2 % 2], seed // 4 % 2
        self.options = {"key": KEY if seed % 2 else None, "where": self.rng.choice([None, "fare!=child"])}
        self.rows, self.tables, self.days, self.outages = {}, {}, 0, []
        self.copies = []
        self.now, self.moves = {}, {}
        """The present names of renamed files; and the folder's move since the last add."""

    def next_day(self):
        return self._saved(self._new_taps())

    def other_writer(self):
        rows = self._new_taps()
        return self._saved(rows, [dict(reversed(row.items())) for row in rows], suffix="parquet")

    def without_seconds(self):
        rows = self._new_taps()
        return self._saved(rows, timed(rows, self.form[:-3]))

    def tiny_file(self):
        return self._saved(self._ids(taps(self.days - 1, 1, f"late {len(self.rows)}")))

    def table(self):
        rows, name = self._new_taps() + (self._corrected() if self.options["key"] else []), self._name()
        self.rows[f"{name}.parquet"] = self.tables[f"{name}.parquet"] = rows
        return as_columns(rows)

    def moved_folder(self):
        old, self.folder = self.folder, self.folder.rename(self.root / self.rng.choice("abyz"))
        self.moves = {str(old): self.folder}
        return self.folder

    def outage(self):
        start, end = (datetime.combine(day(self.days - 1), time(hour)) for hour in (8, 13))
        self.outages.append({"station": self.rng.choice(STATIONS), "start": start, "end": end})
        return self.folder

    def corrections(self):
        return self._saved(self._corrected())

    def late_file(self):
        """Beside a table, which has no path, nothing would tell the order."""
        return self._saved(self._corrected(), name=None if self.tables else f"0-{self._name()}")

    def sent_again(self):
        name = self.rng.choice(self._files())
        self.rows[copy := f"{self._name()}.{name.rpartition('.')[2]}"] = self.rows[name]
        (self.folder / copy).parent.mkdir(exist_ok=True)
        shutil.copy(self.folder / self.now.get(name, name), self.folder / copy)
        if not self.options["key"]:  # Known bytes are skipped.
            self.copies.append(copy)
            del self.rows[copy]
        return self.folder

    def renamed_file(self):
        old = self.rng.choice(self._files())
        new = (
            old.replace("taps", "taps-new") if self.tables else self.rng.choice("0z") + old.replace("/", "-")
        )
        (self.folder / self.now.get(old, old)).rename(self.folder / new)
        self.now[old] = new
        return self.folder

    def again_without_seconds(self):
        rows = self._ids(taps(self.rng.randrange(self.days)))
        return self._saved(rows, timed(rows, self.form[:-3]))

    def respelled_cards(self):
        rows = self._ids(taps(self.days - 1, part=f"more {len(self.rows)}"))
        return self._saved(rows, changed(timed(rows, self.form), card=self._respelling()))

    def respelled_keys(self):
        rows = self._corrected()
        return self._saved(rows, changed(timed(rows, self.form), transaction=self._respelling()))

    def other_date_order(self):
        rows = self._ids(taps(0, 20, f"abroad {len(self.rows)}"))
        return self._saved(rows, timed(rows, MONTH_FIRST))

    def all_files(self):
        """A copy of the folder, with each table as the file that was last when it was added."""
        shutil.rmtree(copy := self.root / "all", ignore_errors=True)
        shutil.copytree(self.folder, copy)
        for name in self.copies:
            (copy / name).unlink()
        for name, now in self.now.items():
            (copy / now).rename(copy / name)
        for name, rows in self.tables.items():
            write(copy / name, rows)
        return copy

    def true_rows(self):
        rows = [
            row | {"file": name, "line": at} for name, own in self.rows.items() for at, row in enumerate(own)
        ]
        last = "QUALIFY row_number() OVER (PARTITION BY card, transaction ORDER BY file DESC, line DESC) = 1"
        kept = ["fare <> 'child'" if self.options["where"] else "true"]
        kept += (
            "NOT (station = '{station}' AND time >= '{start}' AND time < '{end}')".format(**own)
            for own in self.outages
        )
        query = f"SELECT * EXCLUDE (file, line) FROM (FROM taps {last if self.options['key'] else ''})"
        return duckdb.from_arrow(pa.Table.from_pylist(rows)).query("taps", query).filter(" AND ".join(kept))

    def _new_taps(self):
        self.days += 1
        return self._ids(taps(self.days - 1))

    def _ids(self, rows):
        def number(text):
            return f"{int(text[:7], 16):010}" if self.is_numbered else text

        return changed(rows, card=number, transaction=number)

    def _respelling(self):
        ways = [lambda text: text.lstrip("0")] if self.is_numbered else [str.upper, "{{{}}}".format]
        return self.rng.choice(ways)

    def _corrected(self):
        rows = self.rng.sample(self._ids(taps(self.rng.randrange(self.days))), 60)
        return changed(rows, fare=lambda _: f"refund {len(self.rows)}")

    def _files(self):
        return sorted(self.rows.keys() - self.tables)

    def _name(self):
        return f"{day(len(self.rows))}/taps"

    def _saved(self, rows, written=None, suffix="csv", name=None):
        self.rows[name := f"{name or self._name()}.{suffix}"] = rows
        return write(self.folder / name, written or timed(rows, self.form))


def outcome(call, *arguments, **options):
    try:
        return call(*arguments, **options)
    except InputError as error:
        return error


@pytest.mark.parametrize("seed", sorted({*range(int(os.environ.get("DATASET_HISTORIES", 8))), 21}))
def test_a_dataset_has_the_tensor_of_its_files_or_both_refuse(cluster, tmp_path, seed):
    history, dataset, result = History(seed, tmp_path), cluster.dataset(f"history-{seed}"), None
    rng, allowed = history.rng, TIDY + (REPEATS if history.options["key"] else [])
    steps = ["next_day", *rng.sample(TIDY + 2 * REPEATS + UNTIDY, STEPS)]
    for number, step in enumerate(steps, 1):
        earlier, new = set(history.rows), getattr(history, step)()
        options = history.options | {"unknown": history.outages or None}
        data = new if step == "table" else rng.choice([new, history.folder])
        words = (
            {"order": "name", "reverts": True, "moved": history.moves} if options["key"] else {"no_key": True}
        )
        added = outcome(dataset.add, data, modes=STORED, upload=rng.random() < 0.2, **options, **words)
        history.moves = {}
        of_files = outcome(fit, history.all_files(), 1, cluster=cluster, modes=FITTED, **options)
        story = steps[:number], added, of_files
        assert isinstance(added, InputError) == isinstance(of_files, InputError), story
        if isinstance(added, InputError):
            assert step not in allowed, story
            for name in history.rows.keys() - earlier:
                del history.rows[name]
                (history.folder / name).unlink()
            continue
        result, truth = fit(dataset, 1, cluster=cluster, modes=FITTED, warm_start=result), history.true_rows()
        cells = truth.project("card, station, isodow(time), hour(time), fare").distinct()
        for own in (result, of_files):
            assert (own.summary.total, own.summary.nnz) == (len(truth), len(cells)), story
        assert result.shape == of_files.shape, story
        assert verify(result, history.root / "all").agrees, story
    dataset.delete()
