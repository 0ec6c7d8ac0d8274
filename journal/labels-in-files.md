# Labels lie in files, and not in the ledger

Both ledgers keep replaced values in their logs. So [a rider whom a filter, a list or a refusal had named outlasted an erasure](bugs/an-erased-card-stays-in-the-ledgers-log.md). A long list in one value also [stopped a ledger on thin links](bugs/a-datasets-long-list-stops-a-ledger-on-thin-links.md). Four patches each covered a part of this ([what they were](../experiments/labels-in-the-ledger.md)), and a fit's filter still reached etcd.

| Option | Outcome |
|---|---|
| Scrub the log after each erasure | Measured earlier: 70 MB through etcd and 89 s for one value. |
| Encrypt the labels in the ledger, with a key in a file | Not built. It needs the same file with the same care, leaves long lists in the ledger, and needs a new key at each erasure. |
| A file that every read of a record joins in | Not built. The leader's scan, `status`, `cancel` and `delete` would then wait for nodes, and they must work without any. |
| **A file that only its users read** | Chosen. |

## The design

A record is *bare*: each list is the word `filed`, which is no base 64. The coordinator reads the job's file when it opens an epoch, and a change reads the dataset's after its claim. All code after that sees the same options as before. An export and a client's sum read the file too. The registry refuses to write a record that is not bare.

- **A client sends its lists as it sends an upload.** The record comes first, marked as uploading, so a dead client's file is swept with its job. That costs one more write of the ledger, and no new protocol.
- **A job without lists has no file,** no further write and no further call.
- **A message that may quote the input is a file of its own.** Its event has a summary with the input file and the line. We did not try to tell which refusals quote a value, since there are hundreds. Only those of a drop, and "too large for the cluster", stay in the ledger, because they must show on full disks.
- **A job fails even if no disk takes its message.** One copy will do, and the repair makes the others.
- **A fit copies its dataset's lists.** A reference would save the file, but a result must be exported after an erasure has replaced that list.
- **Every filter counts,** also `operator=Tram`. Which columns are harmless was a guess.
- **A file has 16 random bytes.** Otherwise its checksum would be a hash of `card!=C7`, against which ids could be tried.
- **A node's log drops the text of every exception,** in its formatter. A `KeyError` quotes its key, and asyncio quotes the exception once more in its own message.

The migration moves a dataset's lists under a claim, without a new version. It retires no file, so the saved copies of the record stay whole for a restore.

## What we had overlooked

| Oversight | How it showed | Remedy |
|---|---|---|
| A warm start's note has the earlier result's unobserved labels, and digests of its filters. | Reading | It is in the file. |
| An erasure's salt stayed in its record after the dataset's deletion. | `tests/cli/test_nothing_is_left.py` | It is in the file. |
| A client's sum took the dataset's filters from a bare copy. | `tests/cli/test_whose_options_hold.py` failed on the word `filed`. With an empty list in its place, nothing would have shown. | It gets the whole ones. |
| "Too large for the cluster" comes when the disks are full, so its message was lost. | `tests/simulation/test_machine_faults.py` | It stays in the ledger. |
| A backup's ledger can name the lists of a change that ends before the nodes are copied. The restored job would stall. | Reading | `keep-files` keeps jobs' lists too. |
| An erasure that was cancelled during its upload named a file of which a copy had been swept. | One of 300 fresh seeds with a filter | A change that is given up names no lists. |
| With one zone down, lists and quotes were saved in the other before the job had said so. | Seven of 250 fresh seeds with zones | The job says it first. |
| A holder came back with an old disk while the client waited for the second copy. | One of those seeds | Both holders are probed after the save, and it is repeated if one has restarted. |
| A paused leader's migration left a file that no sweep took. | The migration's test, with a pause | Such folders are spared only until the record is bare. |

The shifted timing also exposed [an older bug](bugs/a-deposed-leader-overwrote-a-record.md).

## What it costs

A submission with a list, and an erasure, needs two running machines. A failed job's whole message needs one running holder. The source is not smaller: the files' handling and the migration are about 400 lines more than what they replaced.

## Cases that the manual leaves out

- Labels that an earlier release logged stay until etcd has replaced its five log files and reused its free pages, SQLite has reused its log, and each `node.log` has rotated twice.
