"""A weekday-morning pattern and a weekend one, with labels that a page must not obey or show."""

from tests.client.handmade import random_matrices

MARKUP = '<script>alert("x")</script>'


LABELS = {
    "rider": [f"secret-{number}" for number in range(60)],
    "station": [MARKUP, *(f"Stop {number}" for number in range(14))],
    "hour-of-week": list(range(167, -1, -1)),
    "fare": ["adult", "child"],
}


WEIGHTS = [300.0, 100.0]


def matrices():
    rider, station, hours, fare = random_matrices(LABELS, 2)
    station[:] = 0
    station[0, 0] = station[5, 1] = 1
    hours[:] = 0
    hours[167 - 8, 0] = hours[167 - (5 * 24 + 13), 1] = 1
    return [rider, station, hours, fare]
