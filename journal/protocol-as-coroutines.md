# The protocol is coroutines over ports, and every message is a repeatable request

## The problem

The protocol has to be driven by a simulator, so it may do no I/O. The usual shape for that is a state machine: events in,
instructions out. But the exchange is the small part. Listing, surveying, shuffling, merging labels, saving, scoring, restoring,
repairing and exporting are each a sequence of fan-outs, and the promises cover all of them.

## Options

These were weighed on paper; only the third was built.

| Option | For | Against |
|---|---|---|
| State machines for worker, owner and coordinator; plain asyncio for the rest | Each transition can be read alone | Loading, recovery and export would stay outside the simulator, and they hold most of the failure handling |
| State machines for everything | All simulated | Each fan-out needs its own states, acknowledgement sets and timers |
| Coroutines that reach the world only through `Host`, on an event loop whose clock a simulator can replace | All simulated, and a phase reads top to bottom | Interleavings hide at each `await`; cancellation has to be right |

## What was chosen

The third, with two rules that keep it small.

- **Every message is a request that is safe to repeat**, and the sender repeats it until it is answered. There are no protocol
  timers for loss. Long operations run once under a name (`Scope.once`), and a repeat shares the outcome.
- **An epoch has a fixed crew, and one answer to every failure**: cancel the epoch's tasks, raise the epoch, and start from the
  ledger. No phase has recovery code of its own. A load that is interrupted starts again, which is why chunks need no attempt
  numbers.

## What it costs

- A failure late in loading repeats all of it: 4 s at 32 machines with blocks of the real size, 31 s for the full tensor on one.
- The loss of an idle node also ends the epoch.
- The cost at the `await`s was real. The clean path worked at its first run, and [the simulator](simulator.md) then found
  faults in the waiting and queueing logic that a table of transitions might have shown to the eye.

## Departures from the starting design

| Starting design | Built | Why |
|---|---|---|
| Commit a version, then score it | Score while saving, and commit both at once | No version is ever without its fit, no hold is needed for a pending fit, and a non-finite center is never committed. A slow scorer delays the commit. |
| Leases in the ledger | A seat that the leader rewrites; a challenger watches its revision by its own clock | The same on SQLite and etcd, and immune to clock skew and to etcd extending leases at an election |
| Convergence compares saved versions | It compares probes that workers report with their exchanges; the final step is then saved and scored | A full-size fit on one machine has time for only two or three versions |
| Reseeding raises the epoch | It happens in steps that name every block | Such a step replaces every replica anyway, and needs no save to undo |
| Survivors keep their replicas | Everyone returns to the version | A controller that met a center it had not seen could take the jump for convergence. Saving more often after a failure was the safer way to lose less; see [the cost of a failure](cost-of-a-failure.md). |
| Manifests say where copies are | Recovery asks the nodes | It finds third copies that landed after the commit, and an old or empty disk needs no special case |
| `sync` has a path of its own | It skips the acknowledgement round, and owners wait for parts | One mechanism. The price against MPI is in [allreduce](allreduce.md). |
