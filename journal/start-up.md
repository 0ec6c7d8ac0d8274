# Where a small fit's time goes

The worry was that start-up, polling and fixed waits would use up the 5 s allowed for 3 million nonzeros. On a machine with a load
of 90, a fit of 15,000 nonzeros took 2.5 s, which seemed to confirm it. On a quiet one it takes 1.2 s.

The steps of `elastic_cp.fit`, timed one by one at commit `8105c82`, on 8 quiet vCPUs of an AMD EPYC (Zen 4) at rank 32. Milliseconds, mean of two runs:

| Step | 15,000 nonzeros, 2 nodes | 3 million, 8 nodes |
|---|---|---|
| Import the command line, launch the nodes' parent | 115 | 125 |
| Import the client, while the parent imports the node | 205 | 190 |
| Wait for the nodes to listen and join | 120 | 145 |
| Submit, list and load | 105 | 205 |
| Train | 440 | 860 |
| Save, notice the end, export | 75 | 95 |
| Stop the nodes | 25 | 55 |
| The interpreter's own start and exit | 105 | 90 |
| Whole process | 1,175 | 1,745 |

About 0.55 s is imports and interpreters, mostly NumPy, Arrow and Typer, and the two large imports already overlap
(starting-nodes.md). No step is a fixed wait. That was left alone while the target was 5 s.

## Cutting it, for a target of 1.2 s

The measure is the command's wall time less `load` and `fit` in `result.json`, for 15,000 nonzeros on 8 nodes, so that the solver's own
changes stay out of it. Each row adds to the one above. Milliseconds, of 11 alternating runs on 3 vCPUs of a machine with a load of 18 to 40,
so only differences of 50 or more mean anything:

| | Median | Least | Kept |
|---|---|---|---|
| Before, with no cached bytecode | 1,274 | 890 | |
| Before | 1,047 | 768 | |
| The leader tells a waiting client of each write to the job's record | 1,070 | 711 | Yes, for long jobs (export.md) |
| `gc.freeze()` before the interpreter exits | 889 | 640 | Yes |
| No garbage collection during imports | 962 | 656 | No: 552 against 594 ms of CPU for the client's imports, which is noise |
| The nodes' parent starts before Typer is imported | 766 | 495 | Yes |
| One OpenBLAS thread in the client | 696 | 492 | Yes |

- **The first row is an artefact.** An editable install under `PYTHONDONTWRITEBYTECODE` compiles the project twice in each command.
  `pip install .` does not. Run `python -m compileall src` before timing anything.
- **Exit took 190 to 250 ms,** after the result was printed: the interpreter collects every imported object several times over. Frozen, it takes 40.
  `os._exit` would skip the handlers that close clusters.
- **The early parent** was thought to need the arguments parsed twice. It needs only a guess, since it reads its plan after its imports, and
  is killed if no plan comes. It now gains more than was estimated, because Typer has come to import Pydantic, which takes 100 ms. It costs that parent its log,
  which was deleted with the cluster anyway.
- **OpenBLAS** starts a thread a core when NumPy is imported, and they spin: 0.43 s of CPU against 0.21, on three cores. The nodes wanted those cores.

What is left, in one traced run: 60 ms to start the parent, 200 for Typer and Pydantic, 260 for the client's NumPy, Arrow and protocol, 15 to
submit, 35 to export, 50 to stop the nodes and 40 to exit. The nodes listen before the client is ready, so the client's imports are now the limit. Two options are unbuilt:

- A client that submits without NumPy, or without Typer, would gain about 100 ms, until the parent's imports are the limit again. The ledger's records hold arrays.
- Fitting small inputs inside the client would save the nodes' start and stop, and be a second path without saved versions.

## What the timings showed instead

docs/performance.md at 56597c8 has the figures.

- **Training sets a small fit's time,** and it varies with the seed: 0.8 to 1.4 s on 3 million nonzeros, in 27 to 41 exchanges.
- **The check is slower than the job.** A full-size fit with `verify` ran past a 7-minute limit twice, and looked like a missed target.
  Timed alone, the fit took 75 s. `verify` kept few of the 32 cores busy; it is threads in one interpreter.
- **Listing takes 8 s at full size,** a ninth of the job, for about 840 files out of the page cache. `list_files` describes them one after
  another on one node. It was not profiled, and is the first thing to try.
- **More nodes can be slower.** 30 million nonzeros are fastest on 8 cores, yet `sizing.ROWS_A_NODE` gives them all 32, at a cost of about 1.2 s.
  The constant was left: 3 million nonzeros were not timed on fewer than 8 cores, so the better rule is not known.
- **Stopping early has a price.** Since `first-complete` the full-size job makes 16 to 20 exchanges where it made 42, and one seed in three on
  300 million ends 1.4% lower. The suspect is the rule that ends a dear search at its first failure. That was not confirmed.

## A second look, which gained little

`taskset -c 0-7 python benchmarks/client.py INPUT` gives the command's time less its loading and its fit. For 3 million nonzeros on a quiet
machine it was 817 ms (718 to 879 in three runs of seven commands), and is 779 (759 to 837). That is within the noise. Two changes were kept, a line or two each:

- Collecting rarely during a fit's imports. Timed alone, they take 310 ms without collections and 341 with them, at the best of 15.
- Removing the cluster's files while its killed nodes free their memory. Each took about 50 ms on a busy machine, one after the other.

What is left is imports. At their best the client's take 300 ms, with 60 for Arrow, 50 for NumPy and 70 for our own modules. Typer then loads Pydantic, in about 100 more.
The nodes are ready 0.1 to 0.25 s before it on a busy machine. So only a client that needs neither Typer nor Arrow to submit would gain more.
We guessed that Typer's building of 25 commands was dear. It takes 6 ms.

## The client of real machines

A warm submission on a VM took about 1.2 s: 0.2 for Python and Typer, 0.3 for NumPy, Arrow and the protocol, 0.28 to open the cluster, 0.08 to read the earlier result and 0.3 for calls.
Opening was the import of aiohttp, which loads the system's certificates for contexts that we never use. The ledger now posts with h11, in about 60 lines. Outside
its phases a cold fit took 1.2 to 1.3 s before and 1.05 to 1.35 after, on different runs and machines, so the 0.2 s that the import cost is not clearly visible in whole fits.

## A client of a running cluster

With no nodes to start, nothing hides the client's imports. They took 0.9 s of a refresh, and the aim is 0.3. **It is missed.**

Typer and the Pydantic that it loads took 150 to 200 ms on a busy machine. Click takes 11 and argparse 3. So `cli/arguments.py` turns the same annotations into Click's commands, and only the command that is run is imported. Help is now plain text. A parser of our own would have saved 8 ms more, and had to be maintained.

What a refresh then imported, in milliseconds of a processor on a busy machine, at the best of three:

| asyncio and msgspec | NumPy | Arrow | The commands | Our other 465 modules |
|---|---|---|---|---|
| 66 | 57 | 87 | 24 | 262 |

A submission runs functions of about 160 of our modules or of those they need. The others come with the export and with the records of the protocol, whose modules also hold the nodes' code. Sparing them takes about 80 imports moved into functions, for an estimated 0.17 s, and an export needs most of them later.
