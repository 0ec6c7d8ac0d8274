"""`verify` of a dataset, whose ranges the nodes read where they lie."""

import numpy as np
import pytest
from msgspec.structs import replace

from elastic_cp import ElasticError, InputError, inspect, verify
from elastic_cp import fit as fitted
from elastic_cp.client.results.factor import Factor
from elastic_cp.client.verify import on_nodes
from elastic_cp.model.scoring import baseline
from elastic_cp.protocol.access import windows
from elastic_cp.protocol.windows.versions import window_of
from elastic_cp.tensor.audit.findings import FailedCheck
from tests.cli.test_worker_processes import MODES, week  # noqa: F401


def test_a_dataset_is_verified_by_ranges_as_its_files_are_as_a_whole(
    cluster,
    week,  # noqa: F811
    monkeypatch,
):
    (dataset := cluster.dataset("by-ranges")).add(
        week, modes=["card", "station", "time", "fare"], no_key=True
    )
    station = inspect(dataset, cluster=cluster, modes=MODES, public="station").modes[1].busiest[0]
    dark = {"station": [station], "start": ["2025-03-04 06:00"], "end": ["2025-03-04 12:00"]}
    result = fitted(dataset, 2, cluster=cluster, modes=MODES, grid=(2, 1, 1, 1), unknown=dark)
    monkeypatch.setattr(baseline, "ALWAYS_VISITED_ENTRIES", 0)
    whole = verify(result, week)
    monkeypatch.delattr(on_nodes, "_ByHashes")
    steps = []
    own = verify(result, dataset, cluster=cluster, on_step=lambda *step: steps.append(step))
    done = [done for name, done in steps if name == "recomputing"]
    assert len(done) >= 3 and done == sorted(done) and (done[0], done[-1]) == (0, 1)
    with monkeypatch.context() as patch:  # As if the nodes could not see the result.
        patch.setattr(on_nodes._ByGroups, "_paths", lambda *_: [("/nowhere", 0)])
        with monkeypatch.context() as inner:  # Then it is sent as it is stored, and they decode it.
            inner.delattr(Factor, "group")
            assert verify(result, dataset, cluster=cluster) == own
        excerpt = Factor.excerpt
        patch.setattr(Factor, "excerpt", lambda *group: (*excerpt(*group)[:2], np.zeros(9, np.uint8)))
        assert verify(result, dataset, cluster=cluster) == own
    assert (own.agrees, own.nnz) == (True, whole.nnz)
    assert (own.loss, own.null_loss, own.fit) == pytest.approx(
        (whole.loss, whole.null_loss, whole.fit), rel=1e-9
    )

    dataset.erase({"card": result.labels("card")[:1].to_pylist()})
    assert "number of nonzeros" in " ".join(verify(result, dataset, cluster=cluster).disagreements)
    fare = result.labels("fare")[:1].to_pylist()
    dataset.add({"card": ["stranger"], "station": [station], "time": ["2025-03-05 14:00:00"], "fare": fare})
    with pytest.raises(ElasticError, match="has the card 'stranger'"):
        verify(result, dataset, cluster=cluster)
    dataset.delete()


@pytest.mark.parametrize("modes", [MODES, MODES[1:]])
def test_it_holds_the_rows_against_the_record_and_reads_one_state(cluster, week, monkeypatch, modes):  # noqa: F811
    def verified(**options):
        return verify(result, dataset, cluster=cluster, **options)

    def without_a_file(name, record, options):
        inputs, options = window_of(name, record, options)
        return replace(inputs, sources=inputs.sources[1:]), options

    def edit_a_factor(*step):
        if step == ("recomputing", 1):
            (path := result.files("fare")[0]).write_bytes(path.read_bytes())

    dataset = cluster.dataset(f"counted-{len(modes)}")
    dataset.add(week, modes=["card", "station", "time", "fare"], no_key=True)
    result = fitted(dataset, 1, cluster=cluster, modes=modes)
    assert (verified().agrees, verified().dataset_version) == (True, 1)
    with pytest.raises(InputError, match="has changed while it was read"):
        verified(on_step=edit_a_factor)
    monkeypatch.setattr(windows, "window_of", without_a_file)
    with pytest.raises(FailedCheck, match="the period's rows"):
        verified()
    dataset.delete()
