# A busy ledger was advised to resume

**Problem.** Under 200 clients, with no fault, ten commands ended with the advice to run `cluster resume`. The advice was written for a ledger that waits to start, but it was printed whenever a call ran out of patience. Of the 20 combinations of three hosts that vote, wait, run without answering, or are down, 17 gave advice that misled or said too little (`tests/cluster/test_advice.py`).

The worst case was one host that answered and two that were too busy to, or had another release. That read as two lost hosts, and named `--lose-history`.

| Option | Outcome |
|---|---|
| Wait longer for the reports | Not built. No wait is long enough for every load, and a host of another release never answers. |
| Never name `resume` | Not built. An operator whose host is really gone needs the command. |
| **Ask the kernel** | A port that takes a connection shows that the host runs, whatever its load or release. |

Now a host that runs is never given up. Neither is any host while enough members vote to serve, or while all answer and will start by themselves. Where hosts are down and needed, the advice is to start them, and `resume` follows an "only if". A machine that is stopped for an upgrade cannot be told from a lost one, so that sentence stays.
