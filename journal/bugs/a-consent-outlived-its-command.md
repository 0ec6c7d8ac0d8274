# One `--allow-overlap` switched the guard off for later commands

**Found** by a model-run tester of 94699a4e. After a fit with that option, `assign`, `expected --beside` and `anomalies` counted a copied file of another week twice, with status 0.

**The cause.** They took all of `Summary.reading()`, which kept the consent. Warm starts take only the listed options.

**The fix.** `reading()` clears it. The three commands take `--allow-overlap` themselves, as their refusal already advised. `verify` reads the job's own files, and keeps it.

**Test.** `tests/cli/test_later_options.py`
