"""Several ranks as one job, against a job for each rank, side by side: see journal/several-ranks.md.

    python experiments/ranks_as_jobs.py CLUSTER INPUT... [--ranks 8 16 24 32]

One job loads once, searches for its ranks side by side, and trains them in turn on all its nodes. Separate
jobs each load the tensor and train on nodes of their own. Times are until the last has ended.
"""

import argparse
import time
from concurrent.futures import ThreadPoolExecutor

import elastic_cp


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("cluster")
    parser.add_argument("inputs", nargs="+")
    parser.add_argument("--ranks", type=int, nargs="+", default=[8, 16, 24, 32])
    parser.add_argument("--repeats", type=int, default=2)
    args = parser.parse_args()
    with elastic_cp.Cluster(args.cluster) as cluster, ThreadPoolExecutor(len(args.ranks)) as pool:
        for data in args.inputs:
            for seed in range(args.repeats):
                for name, groups in (("one job", [args.ranks]), ("a job a rank", args.ranks)):
                    began = time.monotonic()
                    jobs = list(pool.map(lambda ranks: cluster.submit(data, ranks, seed=seed), groups))  # noqa: B023
                    ended = [job.wait() for job in jobs]
                    seconds = time.monotonic() - began
                    fits = {line.rank: round(line.fit, 4) for job in jobs for line in job.versions()}
                    states = {status.state for status in ended}
                    print(
                        f"{ended[0].nnz:,} nonzeros, {name}: {seconds:.1f} s, {states}, fits {fits}",
                        flush=True,
                    )
                    for job in jobs:
                        job.delete()


if __name__ == "__main__":
    main()
