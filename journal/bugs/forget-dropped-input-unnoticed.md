# `forget` of a machine that held input let later jobs fit the rest

Status: fixed.
Cases: none; the list of promises had it as a contradiction

**Found by** independent reading of the documents (model-run).

**How it showed.** Four machines held 300 rows each, and a job had fitted all. One was stopped and forgotten without a word, and the same command then converged on 900 rows.

**Cause.** The stall's advice says to forget a machine "if it holds none", and nothing checked that, although the ledger has each kept job's list of files with their machines.

**Fix.** `forget` refuses if such a list has a file that only this machine had, and that no running machine has now. It names the file and the job. `--lose-input` goes ahead, since a dead machine must not block its folder for ever.
Refusing later jobs instead would have needed a list of lost files in the ledger, and a way to clear it.

The lists of a job's earlier runs count too. The first fix read only the latest, which a restarted job does not have while it waits for that very machine.

Files that no kept job has listed are known to nobody. For them, `forget` is the operator's word.

**Test.** `tests/simulation/test_forgetting.py`.

**Cost.** `forget` reads every kept job's list. A script that forgets such a machine needs the option.
