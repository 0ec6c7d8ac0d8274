# A rest on sampled zeros is confirmed

**The problem.** [Small tensors said "converged" and failed the audit](bugs/small-groups-fail-the-audit.md), which holds that 200 more passes gain at most 25% on any 512th of the riders. There were two causes.

**The audit's ratio had no floor.** It divided a group's further gain by its gain on the null model, and a few riders may have gained nothing. Of 24 Poisson fits one failed it, and four failed after 800 more passes. A group is now held against at least a tenth of the mean gain, and then none of the 24 exceeded 2%.

**Sampled zeros are noisy.** The floor does not excuse this. With it, and without any other change, the worst group could still gain this much, in three seeds each at rank 6:

| Loss | 300 x 48 x 24 | 1,500 x 48 x 24 | 300 x 300 x 168 | 6,000 x 48 x 24 |
|---|---|---|---|---|
| `beta` | 57, 77, 37% | 26, 13, 22% | 74, 54, 58% | 15, 18, 12% |
| `beta:1.5` | 422, 659, 63% | 15, 63, 199% | 107, 32, 65% | 7, 2, 23% |
| `bernoulli-odds` | 9, 5, 4% | 8, 14, 25% | 1, 7, 88% | 3, 5, 3% |
| `poisson-log` | 7, 5, 2% | 4, 2, 11% | 48, 38, 52% | 5, 2, 3% |
| `negative-binomial` | 8, 4, 8% | 17, 4, 5% | 1, 3, 1% | 1, 2, 14% |

So the fault fades by about 6,000 slices, and the border was set at 16,384.

**The choice.** A tensor of up to so many slices goes on from its first rest with thorough steps, until all 512 groups rest. Those visit every cell if the tensor is small enough. Otherwise they draw far more cells, and the job says `stopped` if 300 passes bring no rest.

| Drawn thorough steps on 300 x 150 x 120, four seeds | `beta` | `beta:1.5` |
|---|---|---|
| A first version | 25, 10, 35, 14%, all "converged" | All `stopped` |
| A later one | 7, 18, 8% and one `stopped` | All `stopped` |

On the final code, with three new seeds of the four worst losses on the first two shapes, all 24 fits converged, and the worst group could gain 5%.

**What failed.** Thorough steps that began at the training's step size threw a `huber` fit far off for some exchanges, from 0.035 to 0.016, before it came back. They now begin at the least step.

**The cost.** Such a fit takes several times as long: 25 to 55 s of a core in the last table, where those in the first took 1 to 15 s. Poisson and Gaussian fits draw no zeros, and are unchanged.

**Any worse end is `stopped`.** If all copies of the best version were lost, a job could end on a worse one and say "converged", and the simulator's checker excused that. The job now says `stopped`, and the checker demands it (`tests/simulation/test_lost_best_version.py`).
