# A gateway's calls fought for the ledger

Status: fixed.
Cases: none

**Found by** `benchmarks/many_clients.py` with 200 clients of one gateway. The slowest 1% took 4.3 times the median, and one run had no end.

**A wrong guess.** We had put it down to [the gateway being one Python process](../the-gateway.md), and advised a second one.

**Cause.** A client [has one post at a time at a member of the ledger](../a-crowd-that-never-collapses.md). A gateway is one client with hundreds of calls. Each answer woke all posts that waited, and whichever ran first was sent, a newcomer as well as any other. So the work grew with the square of the waiting calls, and some never had their turn. A profile showed that waking at the top, in a gateway that shared its core with the clients. We infer that it fed itself: a late leader sends every read to the ledger, and a late post is repeated at the next member.

**Fix.** Posts wait in order, and an answer wakes only the first.

| 200 clients for 60 s; single runs | Jobs a minute | Median, s | Slowest 1%, s |
|---|---|---|---|
| `01627c03` | No end after about 170 s, when it was stopped | | |
| `24e798c3` | 171 | 58.4 | 70.3 |

The ratio is 1.2. All 371 answers were right, and no client saw a stall. Four nodes shared two cores, which bound the rate. The ledger had one, and the gateway shared the fourth with the clients. The run on eight cores that gave 4.3 was not repeated.

**Test.** `test_an_answer_wakes_only_the_next_of_a_clients_waiting_posts` in `tests/cluster/test_https.py`. Forty posts looked 820 times.
