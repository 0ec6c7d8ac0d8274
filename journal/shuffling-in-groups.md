# Fewer bytes, peers and barriers in loading

## The limits

For one of 512 one-core machines with 5.9 million rows, calculated from a link of 150 MB/s that takes the core, and the CPU times below:

| Phase | Limit | Of |
|---|---|---|
| List and survey | 0.3 s | Three rounds of calls, a write to the ledger, and one batch read |
| Shuffle | 1.0 s | 0.2 s of CPU, and 30 MB over two hops, out and in: 0.8 s. At 9 bytes a row that was 1.4 s. |
| Sort | 0.2 s | |
| Labels and build | 0.3 s | Four hops, an fsync and two rounds of calls |

Measured were 17 to 42 s, most in a cluster's first job. So the widest gap was not work but connections: 89 owners each met 512 new callers, the coordinator
opened 512 connections, and the shuffle's relays were chosen in a way of their own.

## One arrangement

Shuffle, offers and dictionaries now all go along the rows and columns of one mesh, whose connections are greeted every 16 s among 512. Lost nodes leave gaps, so the
survivors' peers stay the same. Rows are a multiple of three wide, which puts a triple of keepers in one row.

- A relay sends one message at a time to each destination, and gathers what arrives meanwhile or within 20 ms. A block likewise adds chunks only once 256 KB wait.
  On 64 packed nodes the two cut a node's trips to a thread from 77 to 27, but its messages only from 148 to 137: there the senders take turns on a core, seconds apart.
  Waiting for a known set of senders would batch better, but needs that set on every node and stalls on the slowest.
  Only last hops wait like this: with first hops in the same queues, gaps could close a cycle of waits.
- A relay fetches each dictionary once for its column.
- Offering, merging and building were three barriers, and the build waited for the dictionaries' fsync. Now owners wait for offers and blocks for dictionaries, behind one barrier.

What each of these gains on separate machines was not measured by itself.

## Groups

A profile of one node showed no single hot spot, but a dozen scalar passes over each row, several of them for the rider: its hash, its part, its code, its bucket, its row, and 10 bits
of the radix sort. Files of counts are nearly always in rider order, with tens of rows a rider. So neighbouring rows of one slice now travel and wait as a group, with one head,
and fields take bits in place of bytes. Groups go straight to their slices' places, and a slice of up to 384 keys is sorted by counting smaller keys, which is quadratic but has no branches.
Columns of int32 are no longer widened.

CPU ns a row, user and system, for 89 million rows of `neighbourhoods` files split into 32 chunks. Old and new ran side by side on a busy machine, so only rows of one pair compare.

| | Read | Split | Add | Sort | In all | Bytes sent a row |
|---|---|---|---|---|---|---|
| Before | 24 | 14 | 30 | 40 | 108 | 7.0 |
| **Now** | 17 | 8 | 13 | 28 | **66** | **5.1** |
| Before, on a busier machine | 28 | 20 | 41 | 69 | 157 | 7.0 |
| Groups, bits and ranking alone | 29 | 17 | 21 | 51 | 118 | 5.1 |
| Before, each file's rows in random order | 34 | 21 | 49 | 69 | 172 | 7.0 |
| Groups, bits and ranking alone | 26 | 29 | 44 | 74 | 173 | 7.0 |

Rows in random order, such as raw taps, are groups of one and take the same path. They gain nothing: the heads cost what the ranking saves. The blocks' hashes are unchanged.
A chunk that spans 40 million riders took 9 bytes a row before, and takes 8 in random order.

Not done: these files need 33 bits a row, and records are whole bytes. Packing to the bit would save a sixth of the bytes, and turn each group's copy into a loop of shifts.
Reading is now the largest part outside the sort, and is Arrow's.

## The estimate of memory

It counted two copies of a private row and four of a shared one, and nothing else. Whole fits took 3.6 to 8 times that, and 50 times on a tiny input. What was missing were the processes
themselves, the batches on their way (up to 500 MB a node with text labels), the values' width, and most copies of the rows. The numbers of copies are fitted to measured peaks, so they go
stale when the optimiser changes: one rewrite of it halved the peak of `few-trips`. `benchmarks/memory.py` is the check.

A job is checked after the survey, with only the labels that were seen, so that no refusal rests on a guess; and again with each block's real size, before any factor exists.
