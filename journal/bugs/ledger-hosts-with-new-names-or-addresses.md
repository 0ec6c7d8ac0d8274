# Ledger hosts kept each other's identities after swapping addresses, and one with a new name never joined

Status: fixed.
Cases: later finds

**Found by** independent testing (model-run).

**Swapped addresses.** A machine asked only once which host's name led to it. With stale names it became the other host, found that its disk was "a copy", and `status` offered `--lose-history`.
The disk's [stamp](../disk-ids.md) now names its host and machine, and the member waits while another name leads there. The machine's name matters: a copy of a neighbour's disk must still join as the host that it is on.
Every machine also keeps looking, so one without a stamp starts over when the names are right.

**A new name.** etcd checks the name of each member that it calls, and the keys name the first hosts. At first such a host was refused, with steps that stopped all machines. Now [`cluster replace`](../ledger-replacements.md) brings it in while jobs run.

**Test.** `tests/cluster/test_ledger_names.py` and `tests/cluster/test_ledger_replacement.py`.
