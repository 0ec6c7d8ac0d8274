# The gateway lost notes, left refusals unrecorded, and miscounted its calls

Status: fixed.

**Found by** a model-run test of `94699a4e` (cases gateway-4 and gateway-11a to 11c), and by the design review (its bug 12).

| How it showed | Cause | Fix |
|---|---|---|
| After two `changes` at once, nobody got a note until the gateway restarted. `anomalies` then hid that it had not judged a day. | Notes travelled as Python's warnings. `catch_warnings` swaps the filters of the whole process, and two threads that overlap in it leave "ignore" behind. | `client/notes.py` gives a note to its call's listener, and uses `warnings` only without one. The linter forbids `warnings.warn` elsewhere. The medians of `changes` need no filter now, which also mends programs that call it from threads. |
| A revoked token's call, a call past a bound and a viewer's form left no line. | Three places recorded refusals, and each knew only its own. | A middleware records whichever answer is a refusal, with what is known of the request by then. |
| By reading: abandoned queries could fill the pool of threads, whose queue has no bound. | A call freed its place when its client went, but its thread ends only at its next event. | The place is held until the thread ends. So one token can hold only its own 256. |

To remove the two uses of `catch_warnings` would have mended the case. But any library can call it too.

**Costs.** Each refusal now costs one `fsync`. Strangers together get 10 lines a second, and so do each token's answers of 429 and 503. The next refusal's line counts those that were left out. A revoked token is not named, since the ledger no longer knows it.

**Tests.** `tests/gateway/test_audit.py`.
