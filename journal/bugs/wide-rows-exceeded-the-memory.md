# Wide rows took a load over `--memory`

Status: fixed. No release had it.

**Found by** a model that tested [the loader](../one-record-a-row.md) with 8 million rows, cards of 81 bytes and transactions of 34. With `--key` and `--memory 700MB`, the processes took 878 to 893 MB.

**Cause.** A reader turned its room for chunks into a number of rows, by the bytes a row of its last split, or else by 16. So its first split of wide rows held several times the room, as could one that followed rows which a filter had left out.

**Fix.** A split also ends once its chunks exceed the room by a quarter. The same load takes 555 MB, in the same 8 s, and without the key 381 MB for 628. Assuming 128 bytes gave 554 MB too, but is another guess, and would cut ordinary bundles into more messages.

Linux counts shared memory among mapped files, so a node also left its arenas out of the memory that it reports and trims its heap by. They count now.
