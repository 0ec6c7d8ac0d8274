"""What the ledger must hold for 512 machines of 64 cores fits it, in the real encoder and in real ledgers."""

import random
from dataclasses import dataclass

import pytest
from msgspec.structs import replace

from elastic_cp.errors import InputError
from elastic_cp.model.exchange import Baseline, Score
from elastic_cp.model.problem import Problem, Settings, Totals
from elastic_cp.protocol.access.control import Control
from elastic_cp.protocol.core.label_files import bare_job
from elastic_cp.protocol.core.ports import Member
from elastic_cp.protocol.core.records import Inputs, JobRecord, Layout, Manifest, Norms, Roster, Source, Spec
from elastic_cp.protocol.core.registry import Registry
from elastic_cp.protocol.core.stored import Folder, Stored
from elastic_cp.protocol.epochs.allocation import block_count
from elastic_cp.tensor.layout.grid import Grid, Sharding
from elastic_cp.tensor.layout.needs import Memory
from elastic_cp.tensor.source import InputFile, InputOptions, Mode, Schema
from tests.cluster.test_ledgers import config, with_ledger  # noqa: F401

MACHINES, CORES, FILES, ROWS = 512, 64, 837, 3_000_000_000
SCHEMA = Schema(modes=tuple(Mode(name=name, kind="text", label_type="string") for name in "abcd"), value=None)


@dataclass
class Site:
    """Nothing repeats that would not on real machines, since the ledger's values are compressed."""

    random: random.Random

    def __post_init__(self):
        self.machines = [f"ip-10-{self.random.randrange(256)}-{n // 256}-{n % 256}" for n in range(MACHINES)]
        self.members = [self.member(machine, slot) for machine in self.machines for slot in range(CORES)]

    def member(self, machine, slot):
        return Member(
            id=f"{machine}-{slot}",
            incarnation=self.random.randbytes(8).hex(),
            address=f"{machine}:{7100 + slot}",
            machine=machine,
            host=machine,
            pid=self.random.randrange(4_000_000),
            data_dir=f"/var/lib/elastic-cp/nodes/{slot}",
            memory_bytes=4 << 30,
        )

    def file(self, number):
        return InputFile(
            path=f"/srv/taps/2025-03-03/part-{number:05d}-{self.random.randbytes(16).hex()}.parquet",
            size=self.random.randrange(1 << 30),
            mtime_ns=self.time(),
            fingerprint=self.random.randbytes(16).hex(),
            pieces=4,
            rows=self.random.randrange(1 << 22),
        )

    def time(self):
        return 1_741_000_000 * 10**9 + self.random.randrange(10**13)

    def folder(self, count):
        def stored(index):
            holders = [self.members[(index + step * CORES) % len(self.members)].id for step in range(3)]
            return Stored(self.random.getrandbits(64), self.random.randrange(1 << 20), tuple(holders))

        return Folder(self.random.randbytes(16).hex(), tuple(map(stored, range(count))))

    def record(self, ranks, owners):
        """At its largest: the last rank trains, with its best version, two later ones and two held."""
        *smaller, rank = ranks
        cards = [f"{self.random.randrange(10**12):014d}" for _ in range(20_000)]
        options = InputOptions.for_new_job({"leave_out": {"a": cards}})
        spec = Spec(inputs=("/",), options=options, settings=Settings(rank=rank), smaller_ranks=(*smaller,))
        record = JobRecord(id=self.random.randbytes(8).hex(), submitted_at=0.0, spec=spec)
        blocks = block_count(record, len(self.members), ROWS, spread_out=True)
        grid, shards = Grid((blocks, 1, 1, 1), 0), blocks + owners
        sized = lambda: self.random.randrange(1 << 27, 1 << 28)  # noqa: E731
        layout = Layout(
            epoch=1,
            schema=SCHEMA,
            grid=grid,
            sharding=Sharding(grid.counts, (1, owners, owners, owners)),
            problem=Problem(
                settings=spec.settings, shape=(), grid=grid.counts, slice_mode=0, totals=Totals(0, 0, 0, 0, 0)
            ),
            baseline=Baseline(1.0, 0.0),
            repeats=0,
            dropped=0,
            layer_sizes=(tuple(self.random.randrange(1100, 1400) for _ in range(blocks)),),
            dictionaries=self.folder(shards),
            content_hashes=tuple(self.random.getrandbits(64) for _ in range(blocks)),
            blocks=self.folder(blocks),
            memory=tuple(Memory(1 << 26, sized(), sized(), sized(), sized()) for _ in range(blocks)),
        )
        norms = lambda rank: tuple(self.random.random() for _ in range(rank))  # noqa: E731
        manifests = [
            Manifest(
                version=version,
                epoch=1,
                step=version,
                shards=self.folder(shards),
                sequences=tuple(self.random.randrange(8, 12) for _ in range(blocks)),
                score=Score(1.0),
                norms=tuple(Norms(norms(each), norms(each)) for _ in range(4)),
                controller=self.random.randbytes(300),
                bytes_exchanged=0,
            )
            for version, each in enumerate([*smaller, *[rank] * 5])
        ]
        workers = tuple(member.id for member in self.members)
        fields = {"layout": layout, "manifests": (*manifests,), "workers": workers}
        return JobRecord(id=record.id, submitted_at=0.0, spec=spec, machines=(*self.machines,), **fields)


@pytest.fixture(scope="module")
def site():
    return Site(random.Random(0))


@pytest.mark.parametrize(
    ("ranks", "owners"),
    [([32], 181), ([32], 4096), (range(245, 257), 4096)],
    ids=["weekly", "owners", "ranks"],
)
def test_a_job_on_every_core_fits(config, site, ranks, owners):  # noqa: F811
    record = bare_job(site.record(ranks, owners))

    async def work(ledger):
        turn = (await Registry(ledger, 120).create_job(record)).turn
        assert await Registry(ledger, 120).job(record.id) == replace(record, turn=turn, is_bare=True)

    with_ledger(config, work)


def test_the_weekly_job_can_have_a_block_for_each_core(site):
    assert site.record([32], 181).layout.grid.blocks == MACHINES * CORES


def test_the_roster_and_files_with_their_own_time_on_each_machine_fit(config, site):  # noqa: F811
    roster = Roster({member.id: member for member in site.members})
    sources = [Source(site.file(n), {name: site.time() for name in site.machines[1:]}) for n in range(FILES)]
    known = tuple(own.file.path for own in sources)  # So that the ledger gets each path whole.
    spec = Spec(inputs=(), options=InputOptions(), settings=Settings(rank=2), known_folders=known)
    record, inputs = JobRecord(id="files", submitted_at=0.0, spec=spec), Inputs(tuple(sources), SCHEMA)

    async def work(ledger):
        await Registry(ledger, 120).create_job(record)
        await Registry(ledger, 120).fix_inputs(record, inputs)
        assert await Registry(ledger, 120).inputs(record) == inputs
        before = await Registry(ledger, 120).roster()
        await Registry(ledger, 120).update_roster(lambda _: roster)
        assert await Registry(ledger, 120).roster() == roster
        await Registry(ledger, 120).update_roster(lambda _: before)

    with_ledger(config, work)


def test_too_many_uploads_are_refused_before_any_is_sent(site):
    spec = Spec(inputs=("/",), options=InputOptions(), settings=Settings(rank=2))
    with pytest.raises(InputError, match="30,000 files"):
        Control(None, None).submit(spec, list(map(site.file, range(30_000)))).send(None)
