"""Small files that are uploaded are read in runs, like those that the nodes see."""

from pathlib import Path

import pytest

from elastic_cp import Cluster, InputError
from elastic_cp.cluster.processes import parent
from elastic_cp.protocol.node import Node
from elastic_cp.tensor.input import batch_reader
from tests.cluster.machines import Machines
from tests.cluster.waiting import eventually, found_in

FILES, MODES = 64, ["card", "stop"]
MARK = "described-singly"


def test_they_are_not_opened_one_by_one_unless_one_is_wrong(tmp_path):
    (data := tmp_path / "week").mkdir()
    for number in range(FILES):
        rows = "".join(f"{number},s{stop},{stop + 1}\n" for stop in range(3))
        (data / f"{number}.csv").write_text(f"card,stop,count\n{rows}")
    with Machines(tmp_path, 2, ledgers=1, entry=("-m", __name__)) as site, Cluster(site.path) as cluster:
        eventually(lambda: sum(node.alive for node in cluster.nodes()) == 2)
        assert cluster.submit(data, 1, modes=MODES, upload=True).wait().nnz == 3 * FILES
        assert not found_in(tmp_path, f"**/{MARK}")
        (data / "40.csv").write_text("card,stop,count\n40,s0,1\n40,s1,-1\n")
        with pytest.raises(InputError, match=r"week/40\.csv"):
            cluster.submit(data, 1, modes=MODES, upload=True).wait()


def _telling_node(host):
    def read_schema(file, options, real=batch_reader.read_schema):
        Path(host.me.data_dir, MARK).touch()
        return real(file, options)

    batch_reader.read_schema = read_schema
    return Node(host)


if __name__ == "__main__":
    parent.main(_telling_node)
