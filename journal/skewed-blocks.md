# Skewed blocks

The cures here are superseded by [the search](search.md) and [training](training.md).

`--grid 8x16x1x1 --partition ranges` on the stand-in has three faults at once. Eight blocks hold 28 times the
median's nonzeros. Rider rows are replicated on 16 blocks. And riders are not in random order, so the rider
layers are unlike. Fits are times 10,000, from the in-process driver.

| Step | What happened |
|---|---|
| Deadline at 1.5 times the median *block's* period | The blocks with 60% of the data were cut off after a small part of a pass. On 30 million nonzeros, `elastic` was at 2962 after 20 exchanges and `sync` at 3197. |
| Deadline from the blocks that hold three quarters of the *nonzeros* | Cured a 1×16 grid (3183 after 8 exchanges, `sync` 2573), but not 8×16 (2663). |
| Several inner steps on a replicated row, with the other blocks' counts held | On 1×16, 3068 against 2698 after 3 exchanges, and level after 8. On a hashed 2×8 grid it was worse (3119 against 3172 after 12). Dropped: `experiments/inner_steps_on_replicated_rows.patch`. |
| Raising small entries of a replicated row before its step | No gain on 8×16: 2657 at best after 8. |
| A pull of 0.5 or 2 | 2825 and 2858 after 8. On a hashed 8×8 grid a pull of 0.3 costs about one exchange. Kept, at 0.3. |
| A block with over 40% of its slices' counts fits their rows afresh | 3179 after 8. Kept, later at 50% ([heavy-slices.md](heavy-slices.md)). |
| Every block does so | A hashed 8×8 grid stalls at 1888. |

The last rows have the cause of [drift](drift.md): unlike layers each find their own components, and a
replicated row, which takes one step an exchange, carries them past the exchange. A block with most of a rider's
entries can afford to forget.

What it costs: heavy blocks set the pace, as they do for `sync`, and `sync` forgets too (3156 after 12, from 3001).
On a cluster, `elastic` still took 2.7 times as long as `average`. The cure for that was
[matching the layers' components](matching.md). Hashing, the default, avoids all three faults.

## Slow workers

A slow worker stops at the deadline and exchanges what it has. At first its proposal had its block's full
weight. On the bike trips, where a block has 340 slices, one such period set the fit back by 2–3%, and could have
been the last. Now a period that was cut short counts in proportion to the part of a pass that it made.
