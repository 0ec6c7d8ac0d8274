"""Times the command with each loss beside Poisson, at several ranks. Prints a JSON line for each fit.

    python benchmarks/loss_speeds.py FOLDER [--rows 200000] [--ranks 8 32 128] [--losses ...] [-- FIT OPTIONS]

The tensors are those of `tensors.py`, and are written to FOLDER if they are not there. Give `--time-limit`.
"""

import argparse
import json
from pathlib import Path

from job import parse_arguments, timed_fit
from tensors import IN_MEMORY, write_tensor

KINDS = {
    **dict.fromkeys(("poisson", "gaussian", "huber", "poisson-log", "negative-binomial", "beta"), "visits"),
    **dict.fromkeys(("bernoulli-odds", "bernoulli-logit"), "binary"),
    **dict.fromkeys(("gamma", "rayleigh"), "positive"),
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--rows", type=int, default=200_000)
    parser.add_argument("--ranks", type=int, nargs="+", default=[8, 32, 128])
    parser.add_argument("--losses", nargs="+", choices=KINDS, default=list(KINDS))
    parser.add_argument("--seed", type=int, default=0, help="of the tensors")
    args, options = parse_arguments(parser)
    for loss in args.losses:
        data = args.folder / f"{KINDS[loss]}-{args.rows}-{args.seed}"
        if not data.exists():
            data.mkdir(parents=True)
            write_tensor(IN_MEMORY[KINDS[loss]](args.rows, args.seed), data)
        for rank in args.ranks:
            figures = timed_fit(data, ["--loss", loss, "--rank", str(rank), *options], verify=False)
            shown = ("nnz", "seconds", "converged", "fit", "exchanges", "phases")
            print(json.dumps({"loss": loss, "rank": rank} | {key: figures[key] for key in shown}), flush=True)


if __name__ == "__main__":
    main()
