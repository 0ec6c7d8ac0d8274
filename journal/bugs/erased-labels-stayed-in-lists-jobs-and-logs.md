# Erased and dropped labels stayed in lists, jobs and logs

Status: fixed.
Cases: datasets-10, datasets-18, datasets-19, review-11, review-14, record-2a, record-2b, record-5; cluster 13, and the list of cluster 31

**Found by** independent testing of datasets, a check of recorded histories and a review of the design (model-run). The logs and refused adds were found by reading for the fix.

**Cause.** Nothing listed the places where a label can lie. `protocol/core/traces.py` [now does](../accounting-for-an-erasure.md).

| Where it stayed | Fix |
|---|---|
| The dataset's `--unknown` and `--where`, and so every later result | Each change prunes them |
| A warm start's rows, its job and its result's `previous/` | The client takes erased labels out before it sends them. A job that was sent too early is listed. |
| An ended change's digests, salt and lists, also after `dataset delete` | The leader clears them within seconds |
| A killed client's upload | The erasure is pending on that job |
| A refused add's message | `dataset show` lists the job |
| The nodes' logs | They get no refusal of input, and no note on `--unknown` |
| With a key, rows that an add left out, which were dated at the add's middle | They keep their own time, if they have one |
| A new dataset, begun by an add that was unfinished at `dataset delete` | The deletion cancels unfinished changes |
| The long list of a client that died before its job was recorded | The leader erases it after 10 to 20 minutes |

**Tests.** `tests/cli/test_nothing_is_left.py` runs seeded histories, and searches every unpacked file, ledger value, log and result. Before each erasure it shows that the search finds those labels. It has no object store and no killed client; `tests/simulation/test_traces.py` has the dead clients. Both were written after the fixes. The first was also run on e85b66e, and fails there.

**Cost.** A warm start on a dataset with erasures first fetches its notes. With a key and a filter, an add also parses the times of rows that it leaves out. Neither was measured. An operator reads a refusal with `status`, and no longer in the log. Logs of earlier releases stay as they are.

[Some traces remain](a-filters-hash-outlives-an-erasure.md).
