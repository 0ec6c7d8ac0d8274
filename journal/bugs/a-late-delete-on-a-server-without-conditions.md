# On a server that ignores `If-Match`, a delete that lands late can remove a later `result.json`

Status: fixed.
Cases: clients-1, on such servers only

What is left of [that bug](a-late-s3-request-destroyed-results.md), by our own reading. SeaweedFS 4.18 and moto obey the condition, so only a test that strips it shows this.

**Cause.** A replacement must take `result.json` away while two sets of parts lie side by side, since other programs wait for it. An upload can be fenced by aborting it, but a delete has only its condition.

**What was weighed at first.** Keeping the mark for good would let elastic-cp read the result, but not other programs, and it would keep a hidden copy of `previous/`. Overwriting `result.json` instead of deleting it
would show other programs both sets of parts. Refusing `--overwrite` on such a server needs a probe at each export, and would stop users who have never met a late request.

**Why no order of requests can close it.** Other programs go by whether `result.json` exists, and read the parts by a pattern. The parts are several keys, which no request changes together, so `result.json` must be absent meanwhile.
Only a delete makes a key absent. Without a condition or a version it says nothing of what it is meant for, so the server cannot tell a late one from a new one. To do without the delete trades a result that is plainly missing, after a late request,
for a silent mixture during every replacement. A signature that expires would only shorten the danger, by the clocks, and not for a request that the server has already accepted. Repairing `result.json` needs a client that is still there.

**Fix.** An export that would replace a result first tries the condition on an object of its own, and is refused unless the server obeys it. No delete falls back to a plain one. [The decision](../s3-as-modelled.md).

**Test.** `test_a_server_that_does_not_obey_conditions_takes_new_results_and_replaces_none`. It takes the place of an expected failure that demanded a safe replacement on such a server, which no order of requests gives.
