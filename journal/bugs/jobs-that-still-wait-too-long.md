# Jobs that still wait too long

Status: open for a thousand nodes on four cores.
Cases: none

They have **no test**, since they need real time on busy cores, or many machines.

| What happens | What is known |
|---|---|
| 499 machines that started together never formed a cluster. | Fixed. At `fe49e0b7` [499 machines formed one](../raw-taps-on-499-machines.md#the-runs), and ran every job exactly. |
| A thousand nodes get nowhere on four cores, so the case scale-3 does not stage there. | Their heartbeats fill the cores. [The mends that were built](../crowded-hosts.md) suffice on nine to twelve. |
