"""Fits with the real mathematics on the simulated cluster. A period takes virtual time, so a seed repeats."""

import dataclasses
import functools
from collections import defaultdict
from pathlib import Path
from typing import NamedTuple
from unittest import mock

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from msgspec.structs import replace

from elastic_cp.client.unknown import read_unknown
from elastic_cp.model.problem import Settings
from elastic_cp.protocol.access import export_files
from elastic_cp.protocol.core.numerics import GENERALIZED_CP
from elastic_cp.protocol.core.records import JobRecord, Spec
from elastic_cp.tensor.factor_files import EarlierRows
from elastic_cp.tensor.labelling.labels import Labels
from elastic_cp.tensor.source import InputOptions
from tests.model.planted import full
from tests.simulation import counting, inputs, users
from tests.simulation.world import World

SHAPE, RANK, MACHINES = (240, 16, 6), 3, 4
PASS_S = 0.3
OUTAGES = [{"station": station, "fare": station % 6, "weight": 0.5} for station in range(0, 16, 3)]


@functools.cache
def _planted():
    """Later riders are busier and ride elsewhere, so that blocks of ranges differ."""
    random, along = np.random.default_rng(0), np.linspace(0.05, 1, SHAPE[0])[:, None]
    riders = random.gamma(1, 40, (SHAPE[0], RANK)) * along ** np.arange(RANK) + 2
    patterns = [random.dirichlet([0.6] * size, RANK).T for size in SHAPE[1:]]
    return patterns, random.poisson(full([riders, *patterns]))


def counts():
    return _planted()[1]


def _earlier():
    rows = (EarlierRows(Labels(np.arange(len(own))), own.astype(np.float32)) for own in _planted()[0])
    return inputs.MODES, dict(zip(inputs.MODES[1:], rows, strict=True))


@functools.cache
def folder():
    (parent := Path(inputs.top(), "planted")).mkdir()
    cells = np.random.default_rng(0).permutation(np.argwhere(counts()))
    return inputs.written(parent, np.column_stack([cells, counts()[tuple(cells.T)]]).tolist())


def numerics(_witness, spend):
    def make_replica(*arguments):
        replica = GENERALIZED_CP.make_replica(*arguments)
        train = replica.train

        def timed(*arguments):
            proposals, report = train(*arguments)
            spend(seconds := PASS_S * report.passes * bool(report.entries))
            return proposals, replace(report, seconds=seconds)

        replica.train = timed
        return replica

    def make_searcher(*arguments):
        searcher = GENERALIZED_CP.make_searcher(*arguments)

        def blurred(trial, _parent, stopped):
            """So that training has some way to go."""
            score, model = searcher.run(replace(trial, parent=None), None, stopped)
            random = np.random.default_rng(0)
            return score, [rows * random.uniform(0.4, 1.6, rows.shape).astype(np.float32) for rows in model]

        return mock.Mock(run=blurred)

    return dataclasses.replace(
        GENERALIZED_CP,
        make_replica=make_replica,
        make_searcher=make_searcher,
        held_out=counting.held_out,  # The real two would take most of the time.
        gain_afresh=counting.gain_afresh,
    )


class Result(NamedTuple):
    record: JobRecord
    cells: np.ndarray | None
    """The exported model at every cell."""

    @property
    def fit(self):
        return self.record.layout.baseline.fit(self.record.latest.score.loss)


def totals(cells):
    """Of every label of every mode."""
    return np.concatenate([np.moveaxis(cells, n, 0).sum(axis=(1, 2)) for n in range(len(SHAPE))])


def fit(grid, faults=None, seed=0, time_limit=None, errors=None, has_outages=False, assigns=None, **settings):
    """`faults(world, job)` runs beside the job, from the start of its training.

    Internal errors fail the test, unless there is a list for these `errors`.
    """

    async def story(world):
        await users.assembled(world)
        spec = Spec(
            inputs=(folder(),),
            options=InputOptions(
                modes=inputs.MODES, unknown=read_unknown(OUTAGES, {}) if has_outages else None
            ),
            settings=Settings(rank=RANK, **settings),
            known_folders=world.known_folders([folder()]),
            grid=grid,
            partition="ranges",
            time_limit_s=time_limit,
            assigns=assigns,
        )
        job = await world.control.submit(spec, (), _earlier() if assigns else None)
        if faults:
            await world.when(lambda seen: seen.name == "Work")
            await faults(world, job)
        await users.until(world, lambda: world.records[job].ended, 400)
        record = world.records[job]
        return Result(record, None if record.state == "failed" else await _exported(world, job))

    world = World(seed, MACHINES)
    world.checker = mock.Mock()  # It judges the model that counts exchanges.
    if errors is not None:
        world.complain = lambda text: (errors if text.startswith("logged") else world.complaints).append(text)
    with mock.patch.object(counting, "numerics", numerics):
        return world.run(story)


async def _exported(world, job):
    tables = defaultdict(list)

    async def write(path, data):
        table = pq.ParquetFile(pa.BufferReader(bytes(data))).read(use_threads=False)
        tables[path.split("/")[1]].append(np.column_stack(table.columns))

    exported = await export_files.export(world.control, job, None, export_files.Destination(write), 10.0)
    factors = [np.zeros((size, RANK)) for size in SHAPE]
    for rows, name in zip(factors, inputs.MODES, strict=True):
        table = np.concatenate(tables[name])
        rows[table[:, 0].astype(int)] = table[:, 1:]
    return full([factors[0] * exported.weights, *factors[1:]])
