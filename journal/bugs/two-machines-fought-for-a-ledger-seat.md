# A machine that briefly had a ledger host's name fought for its seat without end

Status: fixed.
Cases: upkeep-4

**Found by** independent testing of the operator's tools (model-run).

**How it showed.** Two pods swapped addresses, and names lagged by 10 s. Long afterwards each still removed the other from etcd every 13 s, and their disks filled with logs that were set aside.

**Cause.** A member was stopped if its machine had become another ledger host, but not if it had become none.

**Fix.** It also stops once its name leads to another address than at its start, and that is not this machine. A name that does not resolve stops nothing, and nor does an interface that is briefly down: a member could not start again while another host is away.

**Test.** `test_a_member_stops_once_its_name_leads_to_another_machine` in `tests/cluster/test_operators_steps.py`.

**Cost.** That machine's nodes restart with it.
