# With full ledger disks, `status` blamed the data and advised `--lose-history`

Status: fixed.
Cases: a later find

**Found by** independent testing of the operator's tools (model-run), on small file systems that were really full.

**How it showed.** `status` said that etcd keeps failing on its data, and advised `resume`. That failed, and advised `--lose-history`. Making room mended everything.

**Cause.** The lack of room was one complaint among others, and the next replaced it within milliseconds.

**Fix.** It is a field of each host's report, worked out whenever that is asked for. `status` names it first. While any host with a log lacks room, the only advice is to make some, unless the hosts hold different ledgers. No decision of a member reads the field.

**Test.** `a_ledger_that_waits_on_full_disks_asks_for_room_and_not_for_a_resumption` in `tests/cluster/test_missing_room_and_disks.py`, with a stand-in for the room. The case was run again on really full disks.

**Cost.** A look at the free space in each report. An operator whose ledger waits for another reason too is first asked to make room, which a `resume` needs anyway.
