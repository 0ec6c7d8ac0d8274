"""An erasure accounts for every listed label, and takes nobody else."""

import uuid

import pyarrow as pa
import pytest

from elastic_cp import InputError, fit
from elastic_cp.protocol.access.windows import with_lists
from elastic_cp.tensor.labelling import left_out
from tests.cli.running import run
from tests.tensor.reading_support import save

ID = uuid.UUID(int=0xABCDEF << 100)


@pytest.fixture
def dataset(cluster, tmp_path):
    return cluster.dataset(tmp_path.name)


@pytest.fixture
def add(dataset, tmp_path):
    def add(cards, stations=None, **options):
        day = len(list(tmp_path.glob("*.parquet"))) + 10
        rows = {"card": cards, "station": stations or ["Zoo"] * len(cards)}
        save(path := tmp_path / f"{day}.parquet", rows | {"time": [f"2025-03-{day} 08:10:07"] * len(cards)})
        return dataset.add(path, modes=["card", "station", "time"], **options)

    return add


@pytest.mark.parametrize("exact", [False, True])
@pytest.mark.parametrize(
    ("stored", "listed", "form"),
    [("00700021", "700021", "00999999"), ("700021", "00700021", "999999"), ("412E", "412e", "999X")],
)
def test_a_label_in_another_spelling_is_refused(add, dataset, cluster, stored, listed, form, exact):
    add([stored, "25000750", "25000751"], exact_labels=exact)
    with pytest.raises(InputError, match=f"has 1 of the labels .* '{listed}' in the form '{form}'"):
        dataset.erase({"card": [listed, "25000750"]})
    assert dataset.show().rows == 3
    assert not any(listed in (job.reason or "") for job in cluster.jobs())
    changed = dataset.erase({"card": [listed, "25000750"]}, exact_labels=True)
    assert (changed.erased, changed.labels_absent) == (1, 1)
    changed = dataset.erase({"card": [stored]})
    assert (changed.erased, changed.labels_absent) == (1, 0)


def test_the_command_counts_the_labels_without_rows(add, dataset, cluster, tmp_path):
    add(["a", "b", "B"])
    (cards := tmp_path / "cards.txt").write_text("b\nc\nd\n")
    words = "dataset", "erase", dataset.name, "--labels", f"card={cards}", "--cluster", cluster.config.path
    assert "--exact-labels" in run(*words, status=2).stderr
    assert "2 of the labels had no row" in run(*words, "--exact-labels").stderr


def test_an_erasure_of_padded_ids_takes_no_plain_one(add, dataset):
    others = [str(number) for number in range(100_000, 120_000)]
    add(others + (listed := [f"00{card}" for card in others]), exact_labels=True)
    assert dataset.erase({"card": listed}).erased == 20_000
    assert add(others).erased == 0


def test_the_most_uuids_are_erased_in_any_spelling(add, dataset):
    ids = [uuid.uuid5(ID, str(number)) for number in range(20_001)]
    add([str(own).upper() for own in ids])
    changed = dataset.erase({"card": [own.hex for own in ids[1:]]})
    assert (changed.rows, changed.labels_absent) == (1, 0)
    assert add([str(own) for own in ids[1:50]]).rows == 1


@pytest.mark.parametrize("is_the_same", [True, False])
def test_an_erased_label_does_not_come_back_in_another_spelling(add, dataset, is_the_same):
    add(["K1", "K2"])
    assert dataset.erase({"card": ["k3"]}).labels_absent == 1
    with pytest.raises(InputError, match=r"'K3', which was erased .* in another spelling"):
        add(["K1", "K3"])
    dataset.erase({"card": ["K3" if is_the_same else "k3"]}, exact_labels=not is_the_same)
    assert add(["K1", "K3"]).erased == is_the_same


def test_an_erasure_holds_when_integers_become_text(add, dataset):
    cards = list("abcdef")
    add(cards, [7, 8] * 3)
    assert dataset.erase({"station": ["007"]}).erased == 3
    assert add(cards, ["7", "8B"] * 3).erased == 3


def test_the_least_integer_is_a_label_like_any_other(add, dataset, cluster):
    add([least := -(2**63), 1, 2])
    assert fit(dataset, 1, cluster=cluster, leave_out={"card": [least, 1]}).summary.total == 1
    assert dataset.erase({"card": [least]}).erased == 1


def test_a_filter_keeps_no_hash_of_an_erased_label(add, dataset):
    add(["a", "b", "c"], leave_out={"card": ["b", "c"]})
    dataset.erase({"card": ["b"]})
    ((_, listed),) = dataset._run(with_lists(dataset._control, dataset._record())).options.leave_out
    assert left_out.among(pa.array(["b", "c"]), listed).tolist() == [False, True]
