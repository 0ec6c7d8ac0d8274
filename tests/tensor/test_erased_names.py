"""Paths lose their erased labels, and keep their order."""

import random

import pytest

from elastic_cp.tensor.stored import erased_names, erasures

SALT = bytes(range(16))


def hidden(paths, labels):
    erased = {"card": erasures.joined(b"", erasures.digests(labels, SALT))}
    return erased_names.renamed(sorted(paths), erased_names.hider(erased_names.names_in(paths), erased, SALT))


@pytest.mark.parametrize(
    ("path", "label", "goes"),
    [
        ("/in/C123.csv", "C123", True),
        ("/in/2025-03-12_70-00-21_refund.csv.gz", "70-00-21", True),
        ("/in/Doe, Jane/a.csv", "Doe, Jane", True),
        ("/in/rider=Doe%2C%20Jane/a.csv", "Doe, Jane", True),
        ("/in/CARD=0012/a.csv", "12", True),
        ("/in/00700021.csv", "700021", True),
        ("/in/C1234.csv", "C123", False),
        ("/in/batch=0012/2025-03-12.csv", "12", False),
        ("/in/20250312.csv", "20250312", False),
    ],
)
def test_which_words_go(path, label, goes):
    new = hidden([path], [label])[path]
    assert (new != path) == goes and not (
        goes and label in erased_names.DIGEST.sub("", new).split(" ", 2)[-1]
    )
    assert erased_names.renamed([new], erased_names.revealer(path.split("/"), SALT))[new] == path


@pytest.mark.parametrize("seed", range(20))
def test_the_order_outlasts_erasures_and_adds_that_list_some_of_the_names(seed):
    rng = random.Random(seed)
    words = [f"Q{number}" for number in (1, 10, 11, 12, 120, 2, 20, 3)]
    forms = "{}", "x={}", "{}-z", "{}.csv"
    paths = {"/" + "/".join(rng.choice(forms).format(own) for own in rng.sample(words, 2)) for _ in range(40)}
    now = paths = sorted(paths)
    for count in range(1, len(words) + 1):
        rng.shuffle(words) if count == 1 else None
        listed = erased_names.revealer(rng.sample(words, 3), SALT)
        now = list(map(erased_names.renamed(now, listed).get, now))
        assert now == sorted(set(now))
        now = list(map(hidden(now, words[:count]).get, now))
        assert now == sorted(set(now))
    assert "Q" not in "".join(now)
    assert list(map(erased_names.renamed(now, erased_names.revealer(words, SALT)).get, now)) == paths
