"""What nodes and the ledger store names its format, and a later one is refused by name."""

import numpy as np
import pytest

from elastic_cp.errors import ElasticError
from elastic_cp.protocol.core import registry as registry
from elastic_cp.protocol.core import stored_format
from elastic_cp.protocol.core.ports import Entry
from elastic_cp.protocol.core.records import Hold, Roster


def test_a_ledger_value_of_a_later_format_is_refused():
    value = registry.encode(Roster(drained=("a",)))
    assert value[0] == 6
    for number in (b"\1", b"\2", b"\3", b"\4", b"\5", b"\6"):
        assert registry.decode(Entry(value=number + value[1:], revision=1), Roster).drained == ("a",)
    with pytest.raises(ElasticError, match="holds format 7"):
        registry.decode(Entry(value=b"\7" + value[1:], revision=1), Roster)


def test_a_stored_file_of_a_later_format_is_refused():
    data = stored_format.pack({0: np.arange(3)})
    assert stored_format.unpack(data, dict[int, np.ndarray])[0].tolist() == [0, 1, 2]
    data[len(stored_format.MAGIC)] = 7
    with pytest.raises(ElasticError, match="has format 7"):
        stored_format.unpack(data, dict[int, np.ndarray])


def test_a_hold_is_read_under_its_stored_names():
    stored = Entry(value=registry.encode({"version": 3, "until": 1.5}), revision=1)
    assert registry.decode(stored, Hold) == Hold(version=3, renewed_at=1.5)
