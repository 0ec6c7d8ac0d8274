"""A ledger's log keeps every value that was written, so no rider may get there, nor into a node's log."""

import contextlib
import re
import zlib
from pathlib import Path

import pytest

from elastic_cp import Cluster, InputError, fit
from elastic_cp.protocol.access.windows import with_lists
from elastic_cp.protocol.core import registry
from elastic_cp.tensor.labelling import left_out
from elastic_cp.tensor.source import Filter
from tests.cli.searching import places_of
from tests.cluster.machines import Machines
from tests.cluster.waiting import eventually, found_in
from tests.tensor.reading_support import save

MODES, CARD, OTHER = ["card", "operator", "time"], "CARD-7-X", "CARD-8-X"


@pytest.fixture(scope="module")
def machines(tmp_path_factory):
    data = tmp_path_factory.mktemp("data")
    with Machines(tmp_path_factory.mktemp("machines"), count=2, ledgers=1, data_folders=[data]) as own:
        yield own


@pytest.fixture
def dataset(machines, tmp_path):
    with Cluster(machines.path) as cluster:
        yield cluster.dataset(tmp_path.name)


def taps(folder, name="taps.csv", cards="CARD-{}-X", **columns):
    times = [f"2025-03-03 08:{number:02}:07" for number in range(12)]
    rows = {"card": list(map(cards.format, range(12))), "operator": ["Bus", "Tram"] * 6, "time": times}
    save(path := folder / name, rows | columns)
    return path


def ever_written(folder):
    """Every byte but those of the nodes' stored files, and every value among them unpacked."""
    paths = (
        path
        for path in found_in(folder, "**/*")
        if path.is_file() and "files" not in path.relative_to(folder).parts
    )
    found = []
    for path in paths:
        with contextlib.suppress(FileNotFoundError):
            data = path.read_bytes().rstrip(b"\0")
            found += [data, *unpacked(data)]
    return b"\n".join(found)


def unpacked(data):
    """SQLite cuts a long value into pages. Its first is read as far as it goes."""
    for found in re.finditer(b"[\x01-%c]\x78\x01" % registry.FORMAT, data):
        stream, whole = zlib.decompressobj(), b""
        with contextlib.suppress(zlib.error):
            for at in range(found.start() + 1, len(data), 64):
                whole += stream.decompress(data[at : at + 64])
                if stream.eof:
                    break
        yield whole


def test_the_riders_of_an_adds_filter_never_reach_etcd(machines, dataset, tmp_path):
    path, where = taps(tmp_path), [f"card!={CARD}", "operator=Tram"]
    with pytest.raises(InputError, match=f"--where card!={CARD},CARD-70-X: no row has the card 'CARD-70-X'"):
        dataset.add(path, modes=MODES, where=f"card!={CARD},CARD-70-X")
    assert dataset.add(path, modes=MODES, where=where).rows == 5
    dataset.erase({"card": [CARD]})
    whole = dataset._run(with_lists(dataset._control, dataset._record()))
    assert list(map(str, whole.options.where)) == ["card!=...", "operator=Tram"]
    assert dataset.add(path, where=where).files_passed_over == 1
    written = ever_written(machines.path.parent)
    assert b"/*/taps.csv" in written and CARD.encode() not in written


def test_the_rider_of_a_deleted_fits_filter_leaves_etcd(machines, dataset, tmp_path):
    dataset.add(taps(tmp_path), modes=MODES)
    with Cluster(machines.path) as cluster:
        (job := cluster.submit(dataset, 1, where=f"card!={OTHER}")).wait()
        dataset.erase({"card": [OTHER]})
        cluster.delete(job.id)
    assert OTHER.encode() not in ever_written(machines.path.parent)


@pytest.fixture(params=["etcd", "sqlite"])
def cluster_and_folder(request, tmp_path_factory):
    folder = tmp_path_factory.mktemp(request.param)
    with contextlib.ExitStack() as stack:
        if request.param == "etcd":
            path = stack.enter_context(Machines(folder, count=2, ledgers=1)).path
            yield stack.enter_context(Cluster(path)), folder
        else:
            cluster = stack.enter_context(Cluster.up(folder / "cluster", nodes=2))
            stack.callback(cluster.down)
            yield cluster, folder


def name_riders_in_every_way(cluster, folder):
    """Returns the riders, and what stands for those of the lists."""
    rider = "RIDER-{}-Q".format
    path, dataset = taps(folder, cards="RIDER-{}-Q"), cluster.dataset("taps")

    def dark(*numbers):
        return [
            {"card": rider(each), "start": "2025-03-03 08:00", "end": "2025-03-03 09:00"} for each in numbers
        ]

    def naming(number):
        lists = {"leave_out": {"card": [rider(number + 1)]}, "unknown": dark(number + 2, 77)}
        return {"where": f"card!={rider(number)}", **lists}

    torn = taps(
        folder, f"{rider(8)}.csv", cards="RIDER-{}-Q", time=["2025-03-03 08:00:07"] * 11 + [rider(99)]
    )
    for command in (dataset.add, lambda *data, **options: cluster.submit(*data, 1, **options).wait()):
        with pytest.raises(InputError, match=rf"{rider(8)}.csv, line 13.*{rider(99)}"):
            command(torn, modes=["card", "operator", "time:hour"])
        with pytest.raises(InputError, match=f"no row has the card '{rider(88)}'"):
            command(path, modes=["card", "operator", "time:hour"], where=f"card!={rider(88)}")
    assert dataset.add(path, modes=MODES, **naming(0)).rows == 10
    modes = ["card", "operator", "time:hour"]
    first = fit(dataset, 1, cluster=cluster, out=folder / "first", modes=modes, **naming(3))
    assert first.summary.total == 6 and rider(77) in "".join(each.text for each in first.summary.events)
    assert fit(path, 1, cluster=cluster, modes=modes, **naming(6)).summary.total == 9
    assert fit(dataset, cluster=cluster, warm_start=first).summary.total <= 7
    riders = [rider(number) for number in (*range(9), 77, 88, 99)]
    dataset.erase({"card": riders})
    hashes = [Filter.packed([own], False) for own in riders] + [left_out.packed([own]) for own in riders]
    return [each.encode() for each in (*riders, *hashes)]


def test_no_byte_of_a_ledger_or_a_log_names_a_rider(cluster_and_folder, tmp_path):
    cluster, folder = cluster_and_folder
    needles = name_riders_in_every_way(cluster, tmp_path)
    written = ever_written(folder)
    assert b"leave_out" in written and b"/*.csv, line 13" in written
    assert [each for each in needles if each in written] == []
    assert not re.search(b"\xa6(packed|listed)[\xa6-\xbf\xd9-\xdb]", written), (
        "a list that is longer than `filed`"
    )
    assert places_of(needles, folder), "the jobs' own files"
    for job in cluster.jobs():
        cluster.delete(job.job)
    eventually(lambda: not places_of(needles, folder))


def test_a_job_that_names_no_label_has_no_file_for_them(machines, dataset):
    added = dataset.add(taps(Path(machines.config.data_folders[0])), modes=MODES)
    with Cluster(machines.path) as cluster:
        (job := cluster.submit(dataset, 1)).wait()
        records = [job._record(), cluster.job(added.job)._record()]
    assert [(each.lists, each.quotes) for each in records] == [(None, ())] * 2
    assert dataset._record().lists is None
