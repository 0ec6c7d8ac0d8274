# Giving the peers a fair run

A speed-up over a badly set peer means nothing. `benchmarks/peers.py` starts from settings tuned earlier for
Poisson on 3 million nonzeros, and GenTen's rate was tuned again for each loss. The machine was too busy for
timings, so the tuning went by fit after a fixed number of epochs (40 steps each), at rank 32, with one seed.

## GenTen on 3 million nonzeros, 12 epochs

| Rate | 0.001 | 0.003 | 0.006 | 0.01 | 0.03 | 0.1 | 0.3 |
|---|---|---|---|---|---|---|---|
| Poisson, the stand-in | | 0.285 | | **0.289** | 0.212 | | |
| Gaussian, `signed` | 0.093 | 0.267 | | 0.387 | **0.404** | 0.384 | 0.346 |
| Bernoulli-odds, `binary` | 0.174 | 0.230 | **0.241** | 0.233 | 0.202 | | |

Each best rate has a worse one on both sides. Four minutes on 8 cores is about 40 epochs, where a lower rate may
do a little better; GenTen lowers its rate by itself after an epoch that fails.

## GenTen on the 30-million stand-in, 5 epochs

| `loss_eps` | Rate 0.001 | 0.003 | 0.01 | 0.02 |
|---|---|---|---|---|
| 1e-5 | −0.002 | −0.002 | 0.209 | **0.213** |
| 1e-4 | | | 0.080 | |

−0.002 is the starting point: GenTen undid every epoch. It also undid the one short epoch tried with the small
tensor's settings. The guess that a larger tensor wants a lower rate was wrong at this epoch length. The best
rate here is the highest tried, and the other losses were not tuned at this size. Atomic MTTKRP was no faster
than the default duplicated one (12.5 s against 10.6 s for 20 steps, on shared cores).

## What the comparison counts

Doubts go to the peer. Its seconds leave out reading, sorting, its starting point and the trial epochs that plan
its run; those of elastic-cp run from launch to exported files. One NumPy scorer judges all three from their
factors. On the 3-million stand-in it agreed with the fit that elastic-cp reports to 2e-7.

GenTen is the PyPI build, with OpenMP and without MPI. pyttb is the one to watch for final quality: on the
3-million stand-in it was at 0.319 after 212 s on one shared core, and still rising.
