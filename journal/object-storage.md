# Object storage

## A result without a rename

On a disk a result is renamed into place. S3 has no rename.

| Option | Finding |
|---|---|
| Nodes write the final keys; `result.json` last | An earlier result is destroyed before the new one is known to be complete, and a node that wakes from a pause overwrites a later result's part. |
| Parts under a fresh prefix, which `result.json` names | One atomic step. But the layout differs from a folder's, so a downloaded result and every reader of `factors/MODE/` would break. |
| Parts under a hidden prefix, copied by the server | Released up to 3c045e6. A bucket with versions kept the hidden copy of the cards for good, under a name that nobody would look for. |
| That, and deleting the versions | Needs `s3:DeleteObjectVersion`, which is just what a bucket with versions withholds. Not built. |
| **Multipart uploads to the final keys, which only the client completes** | Chosen. No copy is ever written, and a late writer completes nothing. |

Completions are not atomic together, so a replacement must not overwrite the earlier parts. Its parts' names end with a random series. While there is no
`result.json`, one mark lists a whole result: the earlier one, and then the new one. `result.json` and `previous/` have fixed names, so the mark holds them meanwhile, and a bucket with versions
keeps those copies. `previous/` has cards only if they are not the long mode. A test fails the export at each request in turn, and finds the old result and then the new one.
If the bucket cannot be written at all, `fit` exports to a local folder before it stops its cluster. We once thought that exporting again would do, but the cluster was gone by then.

Each upload is noted in the hidden prefix before its rows are sent, so those of a killed node are aborted too. A writer that dies before its note leaves an empty upload, which [a listing now finds](s3-as-modelled.md).

**The cost.** Arrow cannot leave an upload for another process to complete, so all requests go through botocore. One takes 2.3 ms of processor where Arrow's took 0.6, and a process's first takes 0.2 to 0.3 s more.
Keeping Arrow for reads would have meant two ways of finding keys, and two of telling a busy server from a refusal. In return the status codes replace the matching of Arrow's messages.

**What may be deleted.** Any key shaped like a part used to count as ours, so `--overwrite` deleted a user's `previous/taps-2024.parquet`, and an export
to `fits` took the live one in `fits/week-2` for abandoned. Now a key is ours only if it fits the modes in `result.json`, by the rule for
folders, or if a mark lists it. Only hidden prefixes directly under the result's are swept, and an export whose own was deleted fails.

Racing exports could mix their parts. Each writes a claim and then lists the others', which S3's consistent listings make a
lock: both may give up, but both cannot go on. A claim expires after 30 minutes, and the next export then aborts the
sleeper's drafts: see [late requests](late-requests.md). A claim from this machine ends with its
process, which its working folder shows. "This machine" used to mean the host name, so a namesake took a live claim for a dead one. It is now the kernel's boot id and the inode of the folder's parent, which also
tells containers apart. The price: after a reboot, a machine's own claim lasts its 30 minutes.

## A server in trouble

A library's own retries last seconds, and their failure was reported as bad input. One function now repeats every request with growing pauses:
a client's until its stall timeout, and a node's without end, since its job shows a long read as a stall. A refused connection counts only once
the server has answered, or a mistyped endpoint would take the whole timeout to report.

## Requests

A file on a disk is sampled in nine places before and after each piece, to notice a change. That would be 20 requests a piece,
where the data needs a few. An object changes only whole, so its ETag is compared instead; its time has only seconds.

`benchmarks/object_storage.py` on 100 million nonzeros in 32 files, with SeaweedFS 4.18 on loopback. The fit and the server shared two cores of a busy machine. Two runs each, in seconds:

| | Whole | Loading | Of that, before the shuffle | Requests |
|---|---|---|---|---|
| On a disk | 15.7–17.9 | 4.0–5.6 | 0.3–0.4 | |
| Arrow, with hidden copies | 18.1, 20.1 | 6.9, 7.4 | 1.4, 2.0 | |
| botocore (one run, with each request logged) | 22.5 | 10.0 | 3.6 | 2,030 |
| And the listing shared, and one HEAD for all openings | 20.8, 22.2 | 7.9, 7.3 | about 2.3 | 1,182 |

We expected the server's copy to be the gap. The export took 0.5 to 0.7 s in every case; the gap is the listing. Its fingerprint must equal that of the same file on a disk, so an object costs 14 requests,
and two machines each made all of them, which would grow with the files whatever the cluster. Now each worker takes a share, and all must report one hash of the names, or a worker with other settings
could drop files silently. Two nodes only win back what botocore costs. The gain with more nodes, and at a real store's latency, is not measured.

## Reading results

`Result` fetches a factor whole into a private folder, and all code that reads results stays as it is. Reading ranges would make
`predict` on a few cells cheaper, but each of its row groups would then have to be checked against a replacement. Here a second look at the
prefix after a fetch is enough.

## What was tested

The tests run moto's server. Every case of trouble, with throttling and outages of 25 s, also ran against SeaweedFS 4.18, which checks signatures, in a bucket with versions.
Amazon's own service was not tried. There, an upload that one role begins and another completes deserves the first look.
