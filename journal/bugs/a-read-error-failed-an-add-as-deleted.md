# An add failed as "deleted or changed" when neither was so

Status: fixed.
Cases: review-17, record-3; dataset seed 1000000004

**Found by** a design review (model-run), a check of clients' records (model-run), and the simulator.

**How it showed.** Every add ended with 2 while one of three machines had read errors in files that had new times. In the simulator, a sound add failed so beside another.

**Cause.** The hashing was refused before the add had a plan, and the handler then fixed the job's input as a fit's. In the seed, one change looked for jobs ahead while the first still uploaded, and its late claim then took the dataset from that one.

**Fix.** The hashing passes over blind machines by itself, as describing does. A claim is taken only from the holder that was there before the look.

**Test.** `test_an_add_compares_touched_files_though_a_machine_cannot_read_them` in `tests/simulation/test_dataset_notes.py`. The seed is among the suite's.
