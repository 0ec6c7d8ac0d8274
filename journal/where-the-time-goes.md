# Where the refresh's time goes at full size

## The question

On [70 machines](the-refresh-on-separate-machines.md) the refresh mostly waited. But the leader's work, the depth of the trees, the slowest of all machines and the client's link all grow with the cluster, and no smaller run shows which of them counts at 512. So, before choosing what to speed up: at full size, when do half, nine tenths and all of the machines end each phase, what do they do until then, and why are the last ones last?

Only the full size answers that. It is rehearsed on eight machines.
