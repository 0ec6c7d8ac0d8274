import numpy as np

from elastic_cp.model.search.stability import matched, stability


def test_components_are_matched_whatever_their_order_scale_and_sign():
    random = np.random.default_rng(0)
    model, order = [random.normal(size=(rows, 6)) for rows in (40, 25)], random.permutation(6)
    partners, likeness = matched(model, [each[:, order] * random.normal(size=6) for each in model])
    assert order[partners].tolist() == list(range(6)) and np.allclose(likeness, 1)


def test_a_component_that_was_split_in_two_recurs_only_once():
    model, other = [np.eye(3)[:, [0, 0, 1]]], [np.eye(3)]
    assert matched(model, other)[1].tolist() == [1, 0, 1]


def test_stability_is_the_mean_likeness_in_the_other_lineages():
    assert stability([np.array([0.9, 0.1]), np.array([0.7, 0.3])]) == (0.8, 0.2)
