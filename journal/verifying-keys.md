# Verifying a fit with a key

**The problem.** `verify` must find the rows that lose under `--key` without the loader's code, in bounded memory, and also where no machine has all of the input.

**On one machine.** A first reading makes a record of 24 bytes for each row: a 128-bit digest of its key, and its position. Records are sorted by bucket, and the input is read again for each range of buckets that fits in memory.
Only the losers' positions are kept, and the usual verification then skips them. Comparing the keys themselves would be exact, but digests can also be sent to other machines; among 10 billion keys, random ones collide with a chance near 10⁻¹⁹.
The hash is NumPy's arithmetic, and shares nothing with the loader's. Files are ordered as the job had them, by fingerprint, so they may have been renamed.

On 20.4 million raw rows and three cores, one run each: 4.2 s without a key, 9.5 s with `transaction`, and 9.9 s with `card,transaction`. Both keys gave the generator's 20,013,220 taps.

**In parts.** A correction usually lies in the next file, and so on another machine.

| Option | Verdict |
|---|---|
| Settle within each part, and refuse if the parts have fewer superseded rows than the result | Right only where no key spans machines. Kept, since it needs no further step. |
| Put each row's key and cell into the part | Parts would hold the whole tensor, and one machine would do all the work |
| Exchange digests first (`--save-keys`), at 16 bytes a row | Chosen. Each machine reads all machines' digests, which is the limit at full size: 86 GB for 5.4 billion rows (computed, not run). |

## Independent testing

By a model that did not write this. With `--key card,time` over the night on which clocks go back, seven pairs of formats and zones gave pandas' count of superseded rows, and verified; two were also verified in parts.
Beside timestamps with a zone, a local time in the repeated hour is taken for the later instant. Unix times in one file and timestamps in another are refused as a key.
The changes to `test_verification_in_parts.py` (the later format is 4) and `test_raw_taps.py` (a keyed read gives the taps) weaken nothing.
