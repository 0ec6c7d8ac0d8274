# `status` advised giving up the very host that it ran on

Status: fixed. Cases: operator-4.

Found by independent testing of the operator's tools (model-run). Debian gives a host's own name 127.0.1.1. The gate listened only on the outer address, so a client on that host heard `no answer`, advised `--lose-history`, and the only current log was set aside.

**Cause.** Two: the host did not listen where its name led, and the client's view of who answers was taken for the truth.

**Fix.** The gate and etcd also listen on the loopback address of the host's own name. The client asks each host whom it hears, an order for an heir that it cannot reach is passed on,
and the heir decides by its own view. That covers NAT and firewalls too.

**Tests.** `tests/cluster/test_machine_starts.py`: `a_ledger_host_also_answers...`. `tests/cluster/test_ledger_disks.py`: `a_host_that_only_the_client_cannot_reach...`.

**Cost.** One more call to each host when the ledger waits.
