# Object storage

## A result without a rename

On a disk a result is renamed into place. S3 has no rename, and Arrow offers no conditional write.

| Option | Finding |
|---|---|
| Nodes write the final keys; `result.json` last | No copy. But an earlier result is destroyed before the new one is known to be complete, and a node that wakes from a pause overwrites a later result's part. |
| Parts under a fresh prefix, which `result.json` names | One atomic step, also for a replacement. But the layout differs from a folder's, so a downloaded result and every reader of `factors/MODE/` would break. |
| Parts under a hidden prefix, copied by the server; `result.json` last | Chosen. Late writers reach only the hidden prefix. |

The costs are one copy inside the server, and a moment in a replacement when neither result exists. A test fails the export at each
request in turn, and finds the old result, none, or the new one, in that order.

Racing exports could mix their parts. Each writes a claim and then lists the others', which S3's consistent listings make a
lock: both may give up, but both cannot go on. A claim expires after 30 minutes, so an export that is paused for longer in the
middle of its copying can still mix with a later one. Only a conditional write would close that.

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
