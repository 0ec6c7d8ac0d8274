"""Runs the documented commands with an analyst's and a viewer's token, and looks for cards in the answers.

python gateway_labels.py FOLDER [words|integers|hex]
"""

import random
import re
import shlex
import subprocess
import sys
from datetime import datetime, timedelta
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq

from elastic_cp import Cluster, Result
from tests.cli.running import COMMAND
from tests.gateway.site import TOKENS, Gateway, Site, text_under, unpacked

KINDS = {
    "words": lambda draw: "qz" + "".join(draw.choices("bcdfghjklm", k=6)),
    "integers": lambda draw: draw.randrange(1_741_000_000, 1_743_000_000),
    "hex": lambda draw: f"{draw.getrandbits(64):016X}",
}
STATIONS = [f"Stop {letter}" for letter in "ABCDEFGHIJKL"]
OF_AN_OPERATOR = """
dataset add taps taps --modes {columns} --key card,transaction --where card!={c0}
fit {d} {m} --until 2025-03-23 --public card,station --out o1
fit {d} --warm-start o1 --since 2025-03-24 --out o2
submit {d} --rank 2 --modes holder,station,time:hour --public holder
submit {d} --rank 2 --modes card,station+holder,time:hour --public station+holder
submit {d} --rank 2 --modes card,station,time:hour --where holder={h1}
submit {d} --rank 2 --modes card,station,time:hour --where card!={c2} --public card
submit {d} --rank 2 --modes card,station,time:hour --leave-out card=one.txt
submit {d} --rank 2 --modes card,station,holder:hour
submit {d} --rank 2 --modes card,station,time:hour --value holder
submit {d} --rank 2,3 --modes card,station,time:hour --grid 2x1x1 --partition ranges
submit {d} --rank 2 --modes card,station,born:date --public born:date
submit {d} --rank 2 --modes card,station,time:hour --loss gaussian
submit taps/card={c3} --rank 2 --modes station,time:hour
submit missing/{c4}.parquet --rank 2
dataset add taps torn.csv
dataset erase taps --labels card=one.txt
dataset erase taps --labels card=misspelt.txt
dataset add other taps --modes card,station,time --no-key --where card={c5},{c6}
refresh taps taps --weeks 4 --until 2025-03-30 {m} --where card!={c7} --out o3
"""
OF_AN_ANALYST = """
fit {d} {m} --until 2025-03-23 --out a
fit {d} --warm-start a --since 2025-03-24 --out b
report b
table b --out table.csv
track a b
fit {d} --warm-start o1 --since 2025-03-24 --out c
fit {d} --warm-start o1 --since 2025-03-24 --public card --out x
fit {d} --rank 2 --out everything
fit {d} --rank 2 --modes card,holder --out x1
fit {d} --rank 2 --modes holder,station,time:hour --out x2
fit {d} --rank 2 --modes station,time:hour --out x3
fit {d} --rank 2 --modes card,station,card:hour --out x4
fit {d} --rank 2 --modes card,station,holder:date --public holder:date --out x5
fit {d} --rank 2 --modes card,station,card:date --public card:date --out x6
fit {d} --rank 2 --modes card,station,born:date --public born:date --out x7
fit {d} --rank 2 --modes card,station,born:date --public date --out x8
fit {d} --rank 2 --modes card,station,time:date --public date --out x9
fit {d} --rank 2 --modes station,born:date --public date --out x18
fit {d} --rank 2 --modes card,station,born:date --out x19
changes x19 {d} --by date --out ch0.csv
anomalies x19 {d} --by station
fit {d} --rank 2 --modes card,station,born:date,time:hour --public date --out x20
fit {d} --rank 2 --modes card,station+fare,time:hour --out x10
fit {d} --rank 2 --modes card,card+station --out x11
fit {d} --rank 2 --modes card,station+card:hour --out x12
fit {d} --rank 2 --modes holder,card+time:hour --out x13
fit {d} --rank 2 --modes card,holder+time:weekday --out x14
fit {d} --rank 2 --modes CARD,Station,time:hour --public Card --out x15
fit {d} --rank 2 --modes card,station,time --out x16
fit {d} --rank 2 --modes card,nothing --out x17
fit {d} {m} --where station=Hermit --out y1
fit {d} {m} --where 'station=Stop Z' --out y2
fit {d} {m} --where card:hour=3 --out y3
fit {d} {m} --where holder:hour=3 --out y4
fit {d} {m} --where born:weekday=mon --out y5
fit {d} {m} --where born:date=1950-01-02 --out y6
fit {d} {m} --where card={c8} --out y7
fit {d} {m} --where fare=@one.txt --out y8
fit {d} {m} --lookup station=districts.csv --where district=lonely --out y9
fit {d} --rank 2 --modes card,district,time:hour --lookup station=districts.csv --out y10
fit {d} --rank 2 --modes card,district,time:hour --lookup station=short.csv --out y11
fit {d} --rank 2 --modes card,kind,time:hour --lookup card=cards.csv --out y12
fit {d} {m} --partition ranges --grid 2x2x1 --out y13
fit {d} {m} --loss bernoulli-odds --out y14
fit {d} {m} --loss poisson-log --time-limit 3 --out y15
fit {d} {m} --timezone Asia/Tokyo --out y16
fit {d} {m} --dated-by born --since 1950-01-01 --until 1950-01-02 --out y17
fit {d} {m} --shape 0x0x0 --out y18
fit {d} {m} --priority --out y19
fit {d} --modes card,station,time:hour --rank 100 --time-limit 5 --out y20
fit dataset:other --rank 1 --modes card,station,time:hour --out y21
fit dataset:other --rank 1 --modes station,time:hour --out y22
fit dataset:other --rank 1 --modes station,time:date --public date --out y23
fit own.csv --warm-start a --out z1
fit own.csv --warm-start o1 --out z2
fit own.csv {d} --rank 1 --out z3
fit taps --no-upload {m} --out z4
inspect {d}
inspect {d} --json --modes card,holder,born:date
inspect {d} --modes holder:hour,station
inspect {d} --modes card:date,station --public card:date
inspect {d} --modes born:date,card --public born:date
inspect {d} --modes card,station --public card
inspect dataset:other --json
changes b --by station --out ch1.csv
changes b {d} --by station --out ch2.csv
changes b {d} --by card --out ch3.csv
changes b {d} --by holder --out ch4.csv
changes a {d} --by gate --out ch5.csv
changes a {d} --by component --out ch6.csv
changes o2 {d} --by card --out ch7.csv
changes a {d} --by district --lookup station=districts.csv --out ch8.csv
changes x2 {d} --by holder --out ch9.csv
anomalies a {d} --by station --since 2025-03-24
anomalies a {d} --by card --since 2025-03-24
anomalies o1 {d} --by card --since 2025-03-24 --json
anomalies a {d} --by station,weekday --baseline o1 --since 2025-03-24
anomalies a own.csv --by card
anomalies o1 own.csv --by station
score a {d} --since 2025-03-24 --json
score a {d} --mode station --since 2025-03-24
score a own.csv
score o1 dataset:other
assign a --summary
assign a {d} --summary --json
assign o1 --out as1
assign a {d} --out as2
assign a {d} --summary --out as3
assign a --summary --out as4
assign a own.csv --out as5
assign a {d} --summary --mode station
expected a --by card --out e1.csv
expected a --by station --beside {d} --out e2.csv
verify a {d}
"""
FORBIDDEN = """
dataset add taps own.csv
dataset add mine own.csv --no-key
dataset drop taps --before 2025-03-05 --yes
dataset drop taps --before 2025-03-05 --dry-run
dataset erase taps --labels card=one.txt --dry-run
dataset unload taps --week 2025-03-03
dataset reopen taps
dataset delete taps --yes
dataset keep-files
refresh taps own.csv --weeks 1 --until 2025-03-30 {m} --yes --out r
token add eve --role operator
token list
token revoke operator
cluster drain {node}
cluster forget {node}
cancel {job}
restart {job}
delete {job}
delete --older-than 1s
submit {d} {m} --submitter operator
submit {d} {m} --priority
"""


def write_input(folder, cards, holders, draw):
    rows = []
    for number, (card, holder) in enumerate(zip(cards, holders, strict=True)):
        born = datetime(1950, 1, 1) + timedelta(number * 9 + 1)
        for _ in range(60):
            hour, station = (
                7 + number % 3 * 4 + draw.randrange(3),
                STATIONS[number % 3 * 4 + draw.randrange(4)],
            )
            time = datetime(2025, 3, 3) + timedelta(
                draw.randrange(28), hours=hour, seconds=draw.randrange(3600)
            )
            row = {"card": card, "station": "Hermit" if number == 20 else station, "time": time, "born": born}
            rows.append(
                row | {"fare": "adult", "holder": holder, "gate": number % 5, "transaction": len(rows)}
            )
    (folder / "taps" / f"card={cards[3]}").mkdir(parents=True)
    pq.write_table(pa.Table.from_pylist(rows), folder / "taps" / "all.parquet")
    lines = [f"{station},{'north' if station < 'Stop G' else 'south'}\n" for station in STATIONS]
    own = [
        f"{1000 + n % 70},{STATIONS[n % 12]},2025-03-{3 + n % 7:02} {7 + n % 11:02}:00:00,{n}\n"
        for n in range(900)
    ]
    texts = {
        "one.txt": f"{cards[9]}\n",
        "misspelt.txt": f"0{cards[10]}\n{str(cards[11]).swapcase()}\n",
        "districts.csv": "".join(["station,district\n", *lines, "Hermit,lonely\n"]),
        "short.csv": "".join(["station,district\n", *lines]),
        "cards.csv": f"card,kind\n{cards[9]},a\n",
        "own.csv": "".join(["card,station,time,transaction\n", *own]),
        "torn.csv": ",".join(rows[0]) + f"\n{cards[12]},Stop A,{holders[12]},1950-01-01,adult,x,1,99999\n",
    }
    for name, text in texts.items():
        (folder / name).write_text(text)
    return list(texts)


def main(folder, kind):
    draw = random.Random(1)
    cards = [KINDS[kind](draw) for _ in range(300)]
    holders = ["Qz" + "".join(draw.choices("aeiou", k=7)) for _ in cards]
    secret = re.compile(
        "|".join([*map(str, cards + holders), "Hermit", r"195\d-\d\d-\d\d"]).encode(), re.IGNORECASE
    )
    (home := folder / "home").mkdir(parents=True)
    write_input(home, cards, holders, draw)
    names = {"d": "dataset:taps", "m": "--rank 3 --modes card,station,time:hour", "h1": holders[1]}
    names |= {f"c{number}": card for number, card in enumerate(cards[:9])}
    names["columns"], finds = "card,station,time,fare,holder,born,gate", []

    def run(who, line):
        words, before = shlex.split(line := line.format(**names)), set(home.iterdir())
        address = folder / "cluster" if who == "keys" else gateway.address
        words += ["--cluster", str(address)] * (words[0] not in ("report", "table", "track"))
        environment = None if who == "keys" else site.environment(who)
        done = subprocess.run([*COMMAND, *words], capture_output=True, env=environment, cwd=home)
        got = done.stdout + done.stderr
        for path in set(home.iterdir()) - before:
            got += text_under(path) if path.is_dir() else unpacked(path.read_bytes())
        found = {own for own in secret.findall(got) if own.decode() not in line} if who != "keys" else ()
        found = [*sorted(found)[:3], *[b"Traceback"] * (b"Traceback" in got)]
        last = (done.stderr.decode().strip().splitlines() or [""])[-1][:230] if done.returncode else ""
        print("FOUND " * bool(found) + f"{who}: {line} -> {done.returncode} {found or ''} {last}", flush=True)
        finds.extend([line] * bool(found))
        return done.returncode

    with Cluster.up(folder / "cluster", 2) as cluster:
        try:
            with Gateway(folder / "cluster", folder) as gateway:
                tokens = {
                    name: cluster.add_token(name, role, private_labels=is_private)
                    for name, (role, is_private) in TOKENS.items()
                }
                site = Site(folder, cluster, gateway, tokens)
                for line in OF_AN_OPERATOR.strip().splitlines():
                    run("keys", line)
                for name in ("o1", "o2"):  # The analyst has only what the gateway gives.
                    run("analyst", f"export {Result(home / name).summary.job} --overwrite --out {name}")
                for line in OF_AN_ANALYST.strip().splitlines():
                    run("analyst", line)
                for line in (
                    "jobs",
                    "jobs --json",
                    "status --json",
                    "dataset list --json",
                    "dataset show taps",
                ):
                    run("viewer", line)
                run("viewer", "dataset show taps --json"), run("viewer", "dataset show other --json")
                viewer = site.of("viewer")
                for job in (each.job for each in cluster.jobs()):
                    if cluster.job(job).status().submitter != "analyst":
                        for line in (
                            "logs {}",
                            "wait {0} --out {0}",
                            "export {0} --omit-mode station --out {0}-",
                        ):
                            run("viewer", line.format(job))
                    got = repr(viewer.job(job).status()).encode()
                    for page in ("report", "changes?by=station", "changes?by=holder"):
                        got += unpacked(gateway.request("GET", f"/jobs/{job}/{page}", tokens["viewer"]).body)
                    if found := secret.findall(got):
                        print("FOUND on the pages of", cluster.job(job).status(), found[:3])
                        finds.append(job)
                names |= {"job": cluster.jobs()[1].job, "node": cluster.nodes()[0].id}

                def state():
                    return (
                        cluster.dataset("taps").show().version,
                        len(cluster.datasets()),
                        len(cluster.jobs()),
                        cluster.tokens(),
                    )

                before = state()
                codes = {
                    run(who, line) for who in ("analyst", "viewer") for line in FORBIDDEN.strip().splitlines()
                }
                if codes != {2} or state() != before:
                    finds.append("roles")
        finally:
            cluster.down()
    print(len(finds), "finds", finds)
    return bool(finds)


if __name__ == "__main__":
    sys.exit(main(Path(sys.argv[1]), sys.argv[2]))
