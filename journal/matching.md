# Matching components at the first exchange

Superseded by [the search](search.md).

Fits are times 10,000, at rank 32, on the stand-in of 3 million nonzeros unless stated. A shortfall of 1% is 3175.

## The problem

On `--grid 8x16x1x1 --partition ranges`, `elastic` took 2.7 times as long as `average` to a shortfall of 1%, and two
seeds of five never got there. The guess was that the heavy blocks were the cause: they hold 28 times the median's
nonzeros, and set the pace.

A trace of the exact fit after every step said otherwise. Every method climbed to between 3170 and 3220 and stayed,
and a time "to 1%" mostly told on which side of 3175 a seed had stopped. An 8×1×1×1 grid of ranges has no heavy
blocks, and stopped there too. The riders are sorted, so each layer holds about five of the 40 patterns. Each block
spends all 32 components on its own five, and the step then adds component 7 of one block to component 7 of another.

## What was tried

A throwaway prototype on the kernel, with a barrier at every exchange. Means of 4 seeds.

| Rule | After 2 exchanges | 3 | 5 | 10 |
|---|---|---|---|---|
| `elastic` as it was | 2360 | 2842 | 3105 | 3170 |
| No spring or anchor, as in `average` | 2414 | 2888 | 3121 | 3173 |
| A spring so stiff that it is `sync` | 1390 | 1992 | 2722 | 3144 |
| Light blocks use their idle time for 4 passes | 2408 | 2858 | 3088 | 3167 |
| Only heavy blocks move the rider, hour and fare rows at first | 2566 | 2939 | 3132 | 3176 |
| A stiffer spring on components that a layer hardly uses | 2360 | 2767 | 3087 | 3170 |
| The center overshoots by half | 2465 | 2915 | 3130 | 3178 |
| Heavy blocks exchange after a quarter of a pass | 1510 | 2067 | 2718 | 3024 |
| **Components are clustered at the first exchange** | 3161 | 3233 | 3242 | 3248 |
| The same, with larger steps before it and smaller ones after | 3172 | 3260 | 3273 | 3276 |

Nothing that changes weights or periods moves the plateau. Clustering does, because the blocks' disagreement is
information: eight blocks offer 256 candidates, among which every pattern has been found well.

The surprise was that hashed blocks, which are alike, gain too. Means of 8 seeds, in the same prototype:

| Grid | By number: after 2 | after 4 | worst | Matched: after 2 | after 4 | worst |
|---|---|---|---|---|---|---|
| 8 hashed blocks | 3198 | 3243 | 3203 | 3265 | 3278 | 3258 |
| The same, on commuters | 3230 | 3329 | 3297 | 3289 | 3341 | 3330 |
| 16 ranges | 2821 | 3167 | 3111 | 3271 | 3275 | 3267 |
| 64 ranges | 2482 | 3085 | 3017 | 3268 | 3287 | 3274 |

## Choices

| Question | Measured, after 3 or 4 exchanges | Choice |
|---|---|---|
| Which distance? | The search's Jensen-Shannon cost 3269; Ward's on square roots 3275 | Ward's. It is Euclidean, so a sketch keeps it and no rows go to the coordinator. |
| How long a sketch? | 64 numbers 3265, 128 3270, whole rows 3275 | 256 half floats a component |
| A few scouts? | 8 of 64 ranges: 2916, **worse than no matching**; 16: 3171; all: 3287 | All, up to 128 spread over the layers, and no matching unless three quarters report |
| How many are clustered pair by pair? | Of 2,048 from 64 ranges: 256 gave 3224, 512 3264, all 3272 | 512, drawn by mass |
| The anchor while scouting? | 64 small blocks of commuters: 3223 at the usual 3, 3278 at 0, 3285 at 0.3 | 0.3 |
| Who renumbers? | Not measured: at the workers it needs one more exchange | The owners, by the step's rule |

The scouts' looser settings were at first given to every block. On a grid where no block holds most of a slice, and so
none can scout, that only did harm, and a test ended 12% short.

## What it costs

- The coordinator takes 16 to 20 ms at rank 32, once. That is a sixth of the time to 1% with 16 workers on 30 million
  nonzeros. Joining one pair at a time took 30 ms.
- The first period's deadline is set before anything has been timed. Heavy blocks, and all blocks on a crowded machine,
  are cut off by it, and scouting is then repeated once with a measured deadline. That costs a short exchange.
- A hashed grid that splits the stations has no scouts, and gains nothing.
- `average` could be given the same first step. It would then no longer be periodic averaging, so it was not. The
  lead on skewed blocks comes from matching, and not from the spring or the missing barrier.

## Faults found on the way

- The search ranked merges by the surveying block's own masses. In a layer of ranges, two components that other layers
  need look free to merge. In one seed every trial lost about 1%, and the fit ended at 3196. It now uses the tensor's masses.
- Every block probed the same number of nonzeros, so about 270 riders stood for 61% of the tensor. Probes are now in
  proportion to the blocks.
- The benchmark was bound by messages: with workers slowed 6 times, exchanging took over half of a round. They are now
  slowed 32 times, and it takes a fifth to a quarter.
- A probe was dated by its report, a period after its center was made. That added one exchange to every method.
