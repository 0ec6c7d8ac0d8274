# Jobs that still wait too long

Status: open.
Cases: none

They have **no test**, since they need real time on busy cores, or many machines.

| What happens | What is known |
|---|---|
| 499 machines that started together never formed a cluster. | [The mend](../raw-taps-on-499-machines.md) has run in a model, and [with 300 machines](../crowded-hosts.md), which were as many as fitted on one host. |
| A thousand nodes get nowhere on four cores, so the case scale-3 does not stage there. | Their heartbeats fill the cores. [The mends that were built](../crowded-hosts.md) suffice on nine to twelve. |
