"""Questions drawn at random, asked with tokens and with the keys, many at once."""

import contextvars
import math
import random
from concurrent.futures import ThreadPoolExecutor

import msgspec
import pyarrow as pa
import pytest

import elastic_cp
from elastic_cp.client import notes
from tests.cli.running import TAP_MODES, with_outage
from tests.gateway.site import COLUMNS, LONELY_STATION, week

DATA = "dataset:asked"
WITHHELD = "the anomalies of labels that the result lacks are withheld"


@pytest.fixture(scope="module")
def results(site, tmp_path_factory):
    """By token, its copy of one fit. The keys have the whole."""
    rows = pa.concat_tables([*map(week, range(3)), with_outage(week(3))])
    site.cluster.dataset("asked").add(rows, modes=COLUMNS, no_key=True)
    (job := site.cluster.submit(DATA, 3, modes=TAP_MODES, until="2025-03-23")).wait()
    folder = tmp_path_factory.mktemp("copies")
    copies = {who: site.of(who).job(job.id).export(folder / who) for who in ("analyst", "private-analyst")}
    return copies | {"keys": job.export(folder / "keys")}


def drawn(draw):
    """One of each kind, and some twice."""
    for name in ("changes", "anomalies", "score", "assign", "inspect", "fit", "changes", "anomalies"):
        own = {"since": f"2025-03-{draw.choice((17, 24))}", "until": f"2025-03-{draw.choice((28, 30))}"}
        more = {
            "changes": {"by": draw.choice(["station", "fare", "component"])},
            "anomalies": {"by": draw.choice([["station"], ["station", "weekday"], ["fare"]])},
            "assign": {"summary": True},
            "inspect": {"modes": draw.choice([TAP_MODES, TAP_MODES[1:]])},
            "fit": {"where": draw.choice(["fare=pass", "station!=Zoo", "tapped_at:hour=6..12"])},
        }
        yield name, own | more.get(name, {})


def asked(cluster, result, name, arguments):
    """The answer as plain rows, and its notes."""
    told = set()
    notes.listener.set(lambda text, _: told.add(text))
    if name == "inspect":
        found = elastic_cp.inspect(DATA, cluster=cluster, **arguments)
        return [{"rows": found.rows, "shape": [own.size for own in found.modes]}, found.rows_by_day], told
    if name == "fit":
        found = elastic_cp.fit(DATA, 1, cluster=cluster, modes=TAP_MODES, **arguments).summary
        return [{"nnz": found.nnz, "total": found.total, "fit": found.fit}], told
    answer = getattr(elastic_cp, name)(result, DATA, cluster=cluster, **arguments)
    if name == "score":
        return [{"fit": answer.fit, "nnz": answer.nnz}], told
    return answer.to_pylist() if isinstance(answer, pa.Table) else msgspec.to_builtins(answer), told


def are_alike(one, other):
    if isinstance(one, dict):
        return one.keys() == other.keys() and all(are_alike(one[name], other[name]) for name in one)
    if isinstance(one, float) and isinstance(other, float):
        return math.isclose(one, other, rel_tol=1e-3, abs_tol=1e-3)
    return one == other


@pytest.mark.parametrize("seed", range(2))
def test_a_token_gets_the_answers_and_notes_of_the_keys_or_is_told_what_is_withheld(site, results, seed):
    draw = random.Random(seed)
    questions = list(drawn(draw))
    clusters = {who: site.cluster if who == "keys" else site.of(who) for who in results}
    calls = [(who, at) for who in results for at in range(len(questions))]
    draw.shuffle(calls)
    with ThreadPoolExecutor(len(calls)) as pool:
        answers = {
            (who, at): pool.submit(
                contextvars.Context().run, asked, clusters[who], results[who], *questions[at]
            )
            for who, at in calls
        }
    for who, at in calls:
        (rows, told), (whole, whole_told) = answers[who, at].result(), answers["keys", at].result()
        shown = whole if who != "analyst" else [row for row in whole if LONELY_STATION not in str(row)]
        assert len(rows) == len(shown) and all(map(are_alike, rows, shown)), (who, questions[at])
        name, arguments = questions[at]
        if who == "analyst" and name == "anomalies" and "station" in arguments["by"]:
            assert told == whole_told | {WITHHELD}, "it must not tell whether there were any"
        else:
            assert told == whole_told if shown == whole else told > whole_told, (who, questions[at])
