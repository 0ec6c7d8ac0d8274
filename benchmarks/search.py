"""The search's seconds and the fit that it leads to, on tensors that it was not tuned on.

    python benchmarks/search.py DATA [CASE ...] [--seeds 1 2 3] [--command PATH] [-- OPTIONS OF FIT]

Tensors are made in DATA when they are first needed. The rank is 32, and 16 for the wide ones.
Prints a line for each run.
"""

import argparse
import os
import shlex
from pathlib import Path

from job import COMMAND, parse_arguments, timed_fit
from tensors import IN_MEMORY, write_tensor

from elastic_cp.synthetic.generate import generate

SEED = 907
"""Of the tensors. Nothing was tuned on it, and nothing should be."""
SMALL, MIDDLING, LARGE = (40_000, 1200), (400_000, 1200), (1_250_000, 12_000)
CASES = {  # The kind, its riders and stations or else its nonzeros, the loss, and the most cores.
    "easy": ("stand-in", SMALL, "poisson", 8),
    "easy-30m": ("stand-in", MIDDLING, "poisson", 8),
    "neighbourhoods": ("neighbourhoods", SMALL, "poisson", 8),
    "lines": ("lines", SMALL, "poisson", 8),
    "neighbourhoods-gaussian": ("neighbourhoods", SMALL, "gaussian", 8),
    "neighbourhoods-large": ("neighbourhoods", LARGE, "poisson", 32),
    "lines-large": ("lines", LARGE, "poisson", 32),
    **{
        kind + suffix: (kind, (30_000_000,), loss, 5)
        for kind in ("skewed-three", "skewed-four", "three-large", "routes")
        for suffix, loss in (("", "poisson"), ("-gaussian", "gaussian"))
    },
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("data", type=Path)
    parser.add_argument("cases", nargs="*", default=list(CASES), help=", ".join(CASES))
    parser.add_argument("--seeds", type=int, nargs="*", default=[1, 2, 3])
    parser.add_argument("--command", type=shlex.split, default=COMMAND, help="another elastic-cp to time")
    (args, options), cores = parse_arguments(parser), sorted(os.sched_getaffinity(0))
    for case in args.cases:
        kind, size, loss, most_cores = CASES[case]
        folder = args.data / f"{kind}-{size[0]}"
        os.sched_setaffinity(0, cores[:most_cores])
        if not folder.exists() and kind in IN_MEMORY:
            folder.mkdir(parents=True)
            write_tensor(IN_MEMORY[kind](*size, SEED), folder)
        elif not folder.exists():
            generate(folder, *size, kind=kind, seed=SEED)
        for seed in args.seeds:
            own = ["--seed", str(seed), "--loss", loss, "--rank", "16" if kind in IN_MEMORY else "32"]
            run = timed_fit(folder, [*own, *options], command=args.command, verify=False)
            print(
                f"{case} seed {seed}: {run['seconds']} s, search {run['phases']['search']} s, "
                f"fit {run['fit']:.5f}, {run['exchanges']} exchanges, {run['peak_gb']} GB",
                flush=True,
            )


if __name__ == "__main__":
    main()
