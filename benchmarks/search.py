"""The search's seconds and the fit that it leads to, at rank 32, on tensors that it was not tuned on.

    python benchmarks/search.py DATA [CASE ...] [--seeds 1 2 3] [--command PATH]

Tensors are made in DATA when they are first needed. Prints a line for each run.
"""

import argparse
import os
import shlex
from pathlib import Path

from job import COMMAND, timed_fit

from elastic_cp.synthetic.generate import generate

SEED = 907
"""Of the tensors. Nothing was tuned on it, and nothing should be."""
SMALL, MIDDLING, LARGE = (40_000, 1200), (400_000, 1200), (1_250_000, 12_000)
CASES = {  # The kind, its riders and stations, the loss, and the most cores.
    "easy": ("stand-in", SMALL, "poisson", 8),
    "easy-30m": ("stand-in", MIDDLING, "poisson", 8),
    "neighbourhoods": ("neighbourhoods", SMALL, "poisson", 8),
    "lines": ("lines", SMALL, "poisson", 8),
    "neighbourhoods-gaussian": ("neighbourhoods", SMALL, "gaussian", 8),
    "neighbourhoods-large": ("neighbourhoods", LARGE, "poisson", 32),
    "lines-large": ("lines", LARGE, "poisson", 32),
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("data", type=Path)
    parser.add_argument("cases", nargs="*", default=list(CASES), help=", ".join(CASES))
    parser.add_argument("--seeds", type=int, nargs="*", default=[1, 2, 3])
    parser.add_argument("--command", type=shlex.split, default=COMMAND, help="another elastic-cp to time")
    args, cores = parser.parse_args(), sorted(os.sched_getaffinity(0))
    for case in args.cases:
        kind, size, loss, most_cores = CASES[case]
        folder = args.data / f"{kind}-{size[0]}"
        os.sched_setaffinity(0, cores[:most_cores])
        if not folder.exists():
            generate(folder, *size, kind=kind, seed=SEED)
        for seed in args.seeds:
            run = timed_fit(folder, ["--seed", str(seed), "--loss", loss], command=args.command, verify=False)
            print(
                f"{case} seed {seed}: {run['seconds']} s, search {run['phases']['search']} s, "
                f"fit {run['fit']:.5f}, {run['exchanges']} exchanges, {run['peak_gb']} GB",
                flush=True,
            )


if __name__ == "__main__":
    main()
