# A paused node once never came back

Status: open.
Cases: none

**Found** by a model-run check at `7edea56a`, on a host with three times as many busy processes as cores.

**How it shows.** A machine with a node and a member of etcd was paused for 7 s during a refresh. After it was resumed, its node stayed silent for the two minutes that it was watched, and logged nothing. The jobs went on without it, with right answers.

**Cause.** Unknown. 112 more such pauses did not show it again, so no stack was taken. Restarting the machine is the remedy to try.
