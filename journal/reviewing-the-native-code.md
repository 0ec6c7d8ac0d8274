# Reviewing the native code

The C had been written for speed and tested on small cases. The worry was a 32-bit count that would wrap at 3 billion nonzeros.

## What was done

| Check | Result |
|---|---|
| Reading all of it, with the Python that sizes its buffers | Every count and offset of entries is 64-bit, and every allocation is checked. Three faults that no caller reached: see below. |
| 635 tests under AddressSanitizer and UBSan (`tests/sanitize`) | No report |
| One block of 2,202,009,600 entries (`benchmarks/large_block.py`) | Every index, value and margin right, and the Poisson kernel's loss and counts; 106 s and 11.6 GB |

A first sanitizer run proved less than it seemed to: the large buffers come from `mmap`, which the sanitizer does not guard. Under it they now
come from `malloc`, so the code that returns pages early is not covered. Nor was any run made with several threads under ThreadSanitizer.

## Found

| Fault | Now |
|---|---|
| `poisson_advance` never returned on slices with no entries | Returns 0 |
| A refit during an open mini-batch ended that batch through a null pointer | Leaves it open |
| A strided float32 array of weights was read as if contiguous | Copied |
| The replica's columns are summed in float32: off by 0.07% with a million shared rows in a layer, and 1.1% with 10 million | Left; the full tensor has 12,000 |

## The overflow was in Python

A block or a shard is stored by one message, and a message was limited to 2 GiB. Full size on 32 or 512 nodes stays far below that; a few
nodes with much memory each do not. With the limit lowered to 2 MB, a job stalled for good with "fewer than two machines can keep files",
which points at the disks.

Cutting files into pieces would bound a message, but it changes every stored format and the rule for when a file is saved. Refusing such
jobs needs the compressed size, which is not known in advance. So the length in a frame's header became 64-bit, for 4 bytes a frame and a new
wire format. A file of 2.3 GB then went to a node and came back with its checksum. No whole job with such a shard has been run, and a fetch
must still end within 120 s.
