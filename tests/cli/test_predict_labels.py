"""`predict` reads labels as the fit did, and gives NaN for any other."""

import uuid

import numpy as np
import pandas as pd
import pyarrow as pa
import pytest

from elastic_cp import fit

CARDS = np.arange(60) % 20


def frame(cards):
    return pd.DataFrame({"card": cards, "stop": np.arange(len(cards)) % 3})


@pytest.mark.parametrize(
    ("cards", "options"),
    [
        ([f"{card:06}" for card in CARDS], {"strip_zeros": True}),
        ([f"{card:06}" if card else "T" for card in CARDS], {"strip_zeros": True}),
        (pd.period_range("2020-01", periods=20, freq="M")[CARDS], {}),
        (pd.cut(CARDS, 6), {}),
        ([uuid.UUID(int=2**127 + int(card)) for card in CARDS], {}),
        ([bytes([255 * (card > 0), card, 1, 2, 3]) for card in CARDS], {}),
        (pd.Series([int(card) if card % 2 else f"T{card}" for card in CARDS], dtype=object), {}),
        (CARDS * 1e14, {}),
        (CARDS.astype(np.uint64) + np.uint64(2**63), {}),
    ],
    ids=["zeros", "some zeros", "periods", "intervals", "uuids", "bytes", "mixed", "floats", "uint64"],
)
def test_the_fitted_frame_is_known(cluster, cards, options):
    result = fit(data := frame(cards), 1, cluster=cluster, **options)
    assert (result.predict(data) > 0).all()
    assert (result.predict(data[-1:]) > 0).all()


@pytest.mark.parametrize(
    ("cards", "asked", "options"),
    [
        (CARDS.astype(np.int8), [300, 3], {}),
        (CARDS, ["TRAM1", "3"], {}),
        (CARDS, ["0x10", "3"], {}),
        (CARDS, ["9" * 19, "3"], {}),
        (CARDS, [2.5, 3.0], {}),
        ([f"c{card}" for card in CARDS], [" c1", "c1"], {"exact_labels": True}),
    ],
)
def test_an_unknown_label_is_nan_and_spoils_no_other(cluster, cards, asked, options):
    result = fit(frame(cards), 1, cluster=cluster, **options)
    assert np.isnan(result.predict({"card": asked, "stop": [0, 0]})).tolist() == [True, False]


@pytest.mark.parametrize("unit", ["s", "ms", "us", "ns"])
def test_timestamps_as_labels(cluster, unit):
    data = {
        "card": np.datetime64("2025-03-03T08:00", unit) + CARDS * np.timedelta64(1, "h"),
        "stop": CARDS % 3,
    }
    assert (fit(data, 1, cluster=cluster, modes=["card", "stop"]).predict(data) > 0).all()


@pytest.mark.parametrize("form", [lambda data: dict(data.items()), pa.Table.from_pandas])
def test_periods_outside_a_frame(cluster, form):
    data = form(frame(pd.period_range("2020-01", periods=20, freq="M")[CARDS]))
    assert (fit(data, 1, cluster=cluster).predict(data) > 0).all()


@pytest.mark.parametrize(
    ("cards", "asked"),
    [
        (["True", "False"], ["TRUE", "false"]),
        (["Ash", "Elm"], ["ASH", "elm"]),
        (
            [str(uuid.UUID(int=2**127 + own)) for own in (1, 2)],
            [(2**127 + own).to_bytes(16) for own in (1, 2)],
        ),
    ],
)
def test_a_label_is_known_in_the_spellings_that_another_week_may_have(cluster, cards, asked):
    result = fit(frame(cards * 5 + cards[:1]), 1, cluster=cluster)
    assert result.predict(frame(asked)).tolist() == result.predict(frame(cards)).tolist()
