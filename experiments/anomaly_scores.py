"""python anomaly_scores.py RESULT_DIR INPUT MODE HOURS_MODE: the cells that simpler scores would list.

Runs on commit 56597c8. See journal/anomalies.md.
"""

import sys

import numpy as np

import elastic_cp
from elastic_cp.client.anomalies import findings, scores


def by_hour(observed, expected, _):
    days = [counts.reshape(-1, 7, 24) for counts in (observed, expected)]
    return scores._scores(*days, scores._usual(*days)).reshape(observed.shape)


OPTIONS = {
    "Pearson residuals": lambda observed, expected, _: abs(observed - expected) / np.sqrt(expected + 1e-9),
    "Anscombe residuals": lambda observed, expected, _: abs(scores._deviations(observed, expected, 1e-3)),
    "with a measured variation": lambda observed, expected, _: scores.scores(observed, expected, None),
    "and the same hour on like days": by_hour,
    "and whole days": scores.scores,
}

for name, findings.scores in OPTIONS.items():
    found = elastic_cp.anomalies(sys.argv[1], sys.argv[2], sys.argv[3:])
    print(f"{name:32} {len(found):6} {found[0].labels if found else ''}")
