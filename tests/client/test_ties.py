"""Which component is a rider's largest, where two are all but equal."""

from elastic_cp.client.results.assignment import sizes_of
from tests.client.handmade import even_matrices, write_result


def test_the_last_digits_decide_no_riders_component(tmp_path):
    labels = {"card": [f"C{number}" for number in range(30)], "station": ["a", "b", "c"]}
    results = (
        write_result(tmp_path / str(error), labels, even_matrices(labels, 2), [900.0, 900 + error])
        for error in (-1e-4, 1e-4)
    )
    assert [sizes_of(own, "card", ())["riders"].to_pylist() for own in results] == [[30, 0]] * 2
