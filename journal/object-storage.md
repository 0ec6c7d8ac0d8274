# Object storage

## A result without a rename

On a disk a result is renamed into place. S3 has no rename, and Arrow offers no conditional write.

| Option | Finding |
|---|---|
| Nodes write the final keys; `result.json` last | No copy. But an earlier result is destroyed before the new one is known to be complete, and a node that wakes from a pause overwrites a later result's part. |
| Parts under a fresh prefix, which `result.json` names | One atomic step, also for a replacement. But the layout differs from a folder's, so a downloaded result and every reader of `factors/MODE/` would break. |
| Parts under a hidden prefix, copied by the server; `result.json` last | Chosen. Late writers reach only the hidden prefix. |

The cost is one copy inside the server. At first a replacement also had a moment with neither result, and we thought that exporting again
cured a failure there. It did not: `fit` had removed its cluster, so a server that throttled the copies destroyed both results.

Now the hidden prefix is marked once it holds a whole result, before the earlier `result.json` goes. While there is no `result.json`, readers
take the marked prefix, and nothing deletes it. A test fails the export at each request in turn, and finds the old result and then the new one.
If the bucket cannot be written at all, `fit` exports to a local folder before it stops its cluster.

**What may be deleted.** Any key shaped like a part used to count as ours, so `--overwrite` deleted a user's `previous/taps-2024.parquet`, and an export
to `fits` took the live one in `fits/week-2` for abandoned. Now a key is ours only if it fits the modes in `result.json`, by the rule for
folders, or if a mark lists it. Only hidden prefixes directly under the result's are swept, and an export whose own was deleted fails.

Racing exports could mix their parts. Each writes a claim and then lists the others', which S3's consistent listings make a
lock: both may give up, but both cannot go on. A claim expires after 30 minutes, so an export that is paused for longer in the
middle of its copying can still mix with a later one. Only a conditional write would close that. A claim from this host ends with its
process, which its working folder shows. So two machines with the same host name must not export to one prefix at the same time.

**Buckets with versions** keep the deleted hidden parts as noncurrent versions, as moto confirms. Arrow cannot delete a version, and a second
client library with a further permission seemed too much for it. The manual asks for a lifecycle rule, which overwritten results need anyway.

## A server in trouble

Arrow's own retries last seconds, and their failure was reported as bad input. One function now repeats every request with growing pauses:
a client's until its stall timeout, and a node's without end, since its job shows a long read as a stall. A refused connection counts only once
the server has answered, or a mistyped endpoint would take the whole timeout to report.

Arrow gives only a message to tell a busy server from a refusal, and one misleads. It reads a range straight into a buffer of that size, so a 404
whose text is longer becomes `INTERNAL_FAILURE`. The test of racing exports hung on that, when one deleted a small object between another's HEAD and GET.
After a failed read the object is now looked up again, which tells a missing or replaced one from a server in trouble.

## Requests

A file on a disk is sampled in nine places before and after each piece, to notice a change. That would be 20 requests a piece,
where the data needs a few. An object changes only whole, so its ETag is compared instead; its time has only seconds. Counted in the
test server's log:

| Input | Listing | Schema | A piece |
|---|---|---|---|
| 35 MB of Parquet in 4 pieces | 29 | 8 | 6, and 18 with the disk's 1 MiB buffer instead of Arrow's coalescing |
| 38 MB of gzipped CSV in one | 36 | 14 | 20 |

Part of a listing is spent once, on looking above the named place for a lake's log. Every machine lists local input, since it may have files of its
own. For objects only two do, or 512 machines would each repeat those requests.

## Reading results

`Result` fetches a factor whole into a private folder, and all code that reads results stays as it is. Reading ranges would make
`predict` on a few cells cheaper, but each of its row groups would then have to be checked against a replacement. Here one look at
`result.json` after a fetch is enough, because a replacement begins by deleting it.

## What was tested

The tests run moto's server, which pip installs. They also passed once against MinIO, which checks signatures. Both ran on
loopback, so nothing is known yet of the speed at a real store's latency, nor was Amazon's own service tried.
