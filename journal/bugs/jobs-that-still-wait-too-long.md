# Jobs that still wait too long

Status: open.
Cases: none

All are from the project's own records. No fix was attempted. They have **no test**. They need real time on busy cores or many machines, or have not been staged.

| What happens | What is known |
|---|---|
| 499 machines that started together never formed a cluster. | [The mend](../raw-taps-on-499-machines.md) has run in a model, and [with 300 machines](../crowded-hosts.md), which were as many as fitted on one host. |
