"""Runs many seeds: `python -m tests.simulation --seeds 0:1000 --jobs 8`."""

import argparse
import functools
import gc
import multiprocessing
import sys
import time
import traceback
from collections import Counter

from tests.simulation import dataset_seeds, feeds, inputs, seeds
from tests.simulation.checkers import Violation


def run_seed(seed, log=None, datasets=False, hidden_paths=False):
    """Returns the seed, its counts, its digest, and why it failed, if it did."""
    kind = dataset_seeds if datasets else seeds
    began, world, failure = time.process_time(), kind.make_world(seed, log), None
    if hidden_paths:
        world.hide_paths()
    try:
        world.run(kind.story)
    except Violation as violation:
        failure = str(violation)
    except Exception:
        failure = traceback.format_exc()
    world.counts["simulated seconds"] = world.now
    world.counts["core-seconds"] = time.process_time() - began
    return seed, world.counts, world.digest.hexdigest(), failure


def main():
    parser = argparse.ArgumentParser(prog="python -m tests.simulation", description=__doc__)
    parser.add_argument("--seeds", default="0:100", help="A:B runs A to B - 1; A alone runs that seed")
    parser.add_argument("--jobs", type=int, default=1, help="processes")
    parser.add_argument("--log", action="store_true", help="print what happens, for the first seed alone")
    parser.add_argument("--digests", action="store_true", help="print a hash of each run")
    parser.add_argument("--datasets", action="store_true", help="users change and fit a dataset")
    parser.add_argument("--hidden-paths", action="store_true", help="the ledger may have no input's path")
    options = parser.parse_args()
    run = functools.partial(run_seed, datasets=options.datasets, hidden_paths=options.hidden_paths)
    start, _, stop = options.seeds.partition(":")
    wanted = range(int(start), int(stop or int(start) + 1))

    inputs.folder()
    feeds.feeds()
    gc.freeze()
    counts, failed = Counter(), []
    with multiprocessing.get_context("fork").Pool(options.jobs) as pool:
        results = [run(wanted[0], print)] if options.log else pool.imap_unordered(run, wanted)
        for seed, its_counts, digest, failure in results:
            counts.update(its_counts, seeds=1)
            if options.digests:
                print(f"digest {seed} {digest}")
            if failure:
                failed.append(seed)
                print(f"seed {seed}: {failure}", flush=True)
    for name, count in sorted(counts.items()):
        print(f"{count:14,.0f}  {name}")
    print(f"{len(failed)} failed", *sorted(failed))
    return 1 if failed else 0


if __name__ == "__main__":
    sys.exit(main())
