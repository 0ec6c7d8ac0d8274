# On a server that ignores `If-Match`, a delete that lands late can remove a later `result.json`

Status: open.
Cases: clients-1, on such servers only

What is left of [that bug](a-late-s3-request-destroyed-results.md), by our own reading. SeaweedFS 4.18 and moto obey the condition, so only a test that strips it shows this.

**Cause.** A replacement must take `result.json` away while two sets of parts lie side by side, since other programs wait for it. An upload can be fenced by aborting it, but a delete has only its condition.

**What was weighed, and not built.** Keeping the mark for good would let elastic-cp read the result, but not other programs, and it would keep a hidden copy of `previous/`. Overwriting `result.json` instead of deleting it
would show other programs both sets of parts. Refusing `--overwrite` on such a server needs a probe at each export, and would stop users who have never met a late request.

**Why no order of requests can close it.** Other programs go by whether `result.json` exists, and read the parts by a pattern. The parts are several keys, which no request changes together, so `result.json` must be absent meanwhile.
Only a delete makes a key absent. Without a condition or a version it says nothing of what it is meant for, so the server cannot tell a late one from a new one. To do without the delete trades a result that is plainly missing, after a late request,
for a silent mixture during every replacement. A signature that expires would only shorten the danger, by the clocks, and not for a request that the server has already accepted. Repairing `result.json` needs a client that is still there.

**Test.** `test_a_late_delete_is_harmless_on_a_server_that_ignores_conditions`, an expected failure. The parts stay, and exporting again to a new prefix gives the result back.
