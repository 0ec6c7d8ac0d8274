# A link that lost only large packets held a job for minutes, with no stall shown

Status: fixed. The count of repeats has since given way to [a trial of the path](../full-links.md#starved-or-cut).
Cases: none in the first list; `large_replies_lost.py` of the later testing

**Found by** independent testing of the core under faults (model-run), with a firewall rule that drops one machine's packets of over 1,400 bytes.

**Cause.** Only the caller's kernel judged silence, and its small probes were answered while a large reply was stuck. When the server gave up after 240 s, a small greeting cleared the complaint, so no cut lasted long enough to be shown or mended.

**Fix.**
- A server looks twice a second at connections with replies under way, and resets one whose oldest packet has been sent again four times, which takes 3 s or more. A short `TCP_USER_TIMEOUT` would be simpler, but also drops a caller that is merely paused and does not read.
- It looks during the handshake too. The first attempt did not, and the job took 92 s, since each new connection stuck at the certificate.
- The caller repeats a call silently only after a prompt reset, which is what a rebooted machine sends.
- What clears a complaint is `TryPath`, of 10,000 bytes each way.

**Test.** `tests/cluster/test_lost_replies.py`, with a packet filter on a real socket, and `a_machine_whose_large_replies_are_lost_shows_as_cut_off_and_is_left` in `tests/simulation/test_changing_views.py`.

**Cost.** One `getsockopt` twice a second for each busy connection. A link that loses the same packet five times running has its calls repeated.
