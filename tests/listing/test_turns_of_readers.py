"""Files are shared evenly among the nodes that can read them."""

from typing import NamedTuple

from elastic_cp.protocol.listing import readers


class Node(NamedTuple):
    id: str


def test_a_machine_that_has_every_sixteenth_file_describes_them_on_all_its_nodes(monkeypatch):
    monkeypatch.setattr(readers, "readers", lambda _, file: [Node(f"{file % 16}/{n}") for n in range(8)])
    shares = readers.assigned(None, range(16 * 8 * 3))
    assert [len(share) for share in shares.values()] == [3] * 128
    assert all(node.id.startswith(f"{file % 16}/") for node, share in shares.items() for file in share)
