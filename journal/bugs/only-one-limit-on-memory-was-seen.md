# Only one of the limits on memory was seen

Status: fixed.

Found by independent testing (model-run): a job that needs 386 MB was refused under a `memory.max` of 50 MB, but started under the same `memory.high` or `ulimit -m`.

`resources.memory_bytes` now takes the least of those, of version 1's own and inherited limits, and of `ulimit -v` and `-d`. The last two hold for each process, so they are not divided among a machine's nodes.
They count address space, so a process can still run out below them. Test: `tests/test_limits.py`.

Independent testing (model-run) fitted 340,000 keyed rows under `ulimit -v` of 700 MB and `-d` of 500 MB. Under `-d` of 200 MB a node ran out: status 1 and "out of memory", though after the words "internal error". No enforced cgroup was tried.
