"""Analysts fit through two gateways, while gateways, nodes and the ledger fail and tokens are revoked.

python gateway_faults.py FOLDER SEED SECONDS
"""

import os
import random
import signal
import sys
import threading
import time
from collections import Counter
from pathlib import Path
from unittest import mock

import pyarrow.compute as pc

import elastic_cp
from elastic_cp import Cluster, Forbidden
from tests.cli.running import TAP_MODES, taps
from tests.faults.testbed import Testbed
from tests.gateway.site import Gateway

PORTS = 25391, 25392
FAULTS = ["kill"] * 4 + ["pause", "kill both", "node", "leader", "revoke", "revoke", "ledger"]


def main(folder, seed, seconds):
    draw, counts, flaws, names = random.Random(seed), Counter(), [], []
    weeks, over, lock = [taps(number) for number in range(3)], threading.Event(), threading.Lock()

    def start(place):
        return Gateway(bed.path, folder / f"gateway-{place}", "--port", PORTS[place])

    def client(token, places=(0, 1)):
        with lock, mock.patch.dict(os.environ, ELASTIC_CP_TOKEN=token):
            return Cluster(",".join(f"http://127.0.0.1:{PORTS[place]}" for place in places))

    def analyst(number, remote):
        for turn in range(10**6):
            if over.is_set():
                return
            names.append(name := f"fit-{number}-{turn}")
            rows, is_sent = weeks[turn % 3], (turn + number) % 2
            is_sent = is_sent and turn % 4 < 2
            data = rows if is_sent else f"dataset:week-{turn % 3}"
            asked = {"modes": TAP_MODES, "name": name}
            if not (is_sent or number % 2):  # The gateway then counts the riders that are left out.
                station = draw.choice(sorted(set(rows["station"].to_pylist())))
                asked["where"], rows = f"station!={station}", rows.filter(pc.field("station") != station)
            try:
                result = elastic_cp.fit(data, 3, folder / name, cluster=remote, **asked)
                is_right = (
                    elastic_cp.verify(result, rows).agrees
                    if number % 2
                    else result.summary.total == len(rows)
                )
                flaws.extend([f"{name} is wrong"] * (not is_right))
                counts["results"] += 1
            except Exception as error:
                flaws.append(f"{name}: {error!r}")

    def last_answer(remote, since):
        """Seconds from `since` to the last call that began later and was answered."""
        last = 0.0
        try:
            while (began := time.monotonic() - since) < 8:
                remote.dataset("week-0").show()
                last = began
                time.sleep(0.05)
        except Forbidden:
            pass
        return last

    with Testbed(folder, 4, environment={"FAULTS_PACE_S": "0.02"}) as bed, Cluster(bed.path) as cluster:
        for number, rows in enumerate(weeks):
            cluster.dataset(f"week-{number}").add(rows, modes=TAP_MODES, no_key=True)
        gateways = [start(0), start(1)]
        tokens = [
            cluster.add_token(f"a{number}", "analyst", private_labels=number % 2 == 1) for number in range(4)
        ]
        people = [threading.Thread(target=analyst, args=(n, client(own))) for n, own in enumerate(tokens)]
        try:
            for each in people:
                each.start()
            end = time.monotonic() + seconds
            while time.monotonic() < end:
                time.sleep(draw.uniform(0.5, 4))
                counts[fault := draw.choice(FAULTS)] += 1
                place = draw.randrange(2)
                if fault.startswith("kill"):
                    places = [0, 1] if fault == "kill both" else [place]
                    for own in places:
                        gateways[own].__exit__()
                    for own in places:
                        gateways[own] = start(own)
                elif fault == "pause":
                    gateways[place].process.send_signal(signal.SIGSTOP)
                    time.sleep(draw.choice([3, 13]))
                    gateways[place].process.send_signal(signal.SIGCONT)
                elif fault in ("node", "leader"):
                    bed.mend()
                    nodes = [
                        own.id
                        for own in cluster.nodes()
                        if ("coordinator" in own.roles) == (fault == "leader")
                    ]
                    bed.kill_nodes([draw.choice(nodes)] if nodes else [])
                elif fault == "revoke":
                    remote = client(cluster.add_token(name := f"gone{counts[fault]}", "viewer"), [place])
                    remote.jobs()
                    cluster.revoke_token(name)
                    print(f"last served after {(last := last_answer(remote, time.monotonic())):.2f} s")
                    flaws += [f"served {last} s after its revocation"] * (last > 5)
                else:
                    with bed.ledger_signalled(bed.machines[:2], signal.SIGSTOP):
                        time.sleep(5)
                        status = gateways[place].request("POST", "/v1/cluster.nodes", tokens[0], b"{}").status
                        flaws += [f"{status} without a ledger"] * (status != 503)
        finally:
            over.set()
            for each in people:
                each.join()
            for each in gateways:
                each.__exit__()
        jobs = [own for own in cluster.jobs() if own.name]
        found = Counter(own.name for own in jobs)
        flaws += [f"{name} has {found[name]} jobs" for name in names if found[name] != 1]
        flaws += [f"{own.name} is {own.state}" for own in jobs if own.state != "converged"]
        flaws += [f"left {path}" for path in folder.glob(".*")]
        print(dict(counts), len(flaws), "flaws", *flaws, sep="\n")
    return bool(flaws)


if __name__ == "__main__":
    sys.exit(main(Path(sys.argv[1]), int(sys.argv[2]), float(sys.argv[3])))
