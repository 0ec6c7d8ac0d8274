# S3 as botocore's model describes it

Object storage had been tried on moto and SeaweedFS, which are both lenient. A model that had not written the product compared our requests with botocore's description of S3, and wrote mocks of three of its rules.
Under Object Lock and in a directory bucket every export was refused. A server that ignored `Range` caused a segmentation fault, since Arrow was handed more bytes than it had asked for.

| Subject | Option | Finding |
|---|---|---|
| Checksums | botocore's default, a CRC32 | Many other servers refuse it, and the model wants an upload to name the algorithm when it begins. |
| | Only obey `AWS_REQUEST_CHECKSUM_CALCULATION` | A locked bucket would still refuse the plain command. |
| | Always `Content-MD5` | The model says that directory buckets do not support it. |
| | **`Content-MD5`, until a bucket rejects an upload with it and takes it without** | Chosen. It needs no setting, and a damaged upload is noticed and sent again. |
| Whether a name is an object | A listing with the name as its prefix, as before | Directory buckets list only prefixes that end in a slash. |
| | A listing of its folder | One request for each 1,000 neighbours, and the keys may not reach there. |
| | **A HEAD, and that listing only if the object seems empty** | Chosen. Some servers answer a HEAD for a folder, with a length of 0. |
| Ranges | Refuse any answer but the range | It refuses small files that are easily read. |
| | Always cut the range out | Each read fetches the whole object, so the traffic grows with the square of its size. |
| | **Go by the status and `Content-Range`; refuse a whole object of over 64 MiB** | Chosen. A shorter range is continued, and a body of the wrong length is refused. |
| Errors | botocore's own repetitions | They count attempts, where we wait for a time and must stop when an export is overtaken. |
| | **Its lists of codes, in our loop** | Chosen. A test reads both of its lists, so a new code shows there. We had lacked status 509, `BadDigest`, and throttling under status 400. |

## A delete that lands late

[No order of requests](bugs/a-late-delete-on-a-server-without-conditions.md) makes a replacement safe without `If-Match`. The first plan was to add the condition to the delete by which an export already tests its keys. That key does not exist, so
an obedient server and a careless one may answer alike. The probe therefore writes an object, deletes it with a wrong tag and then the right one, and looks after each. That is five small requests, only where a result is to be replaced.

A first export still deletes its mark with a condition. If that is ignored and lands late, it can only meet the mark of another first export, so no earlier result is at stake. Where the header is rejected, the mark is emptied by an upload.

## Empty uploads

A writer that died between beginning an upload and noting it left it behind, and so did a repeated request whose first answer was lost. An export now lists the prefix's uploads when it ends, and aborts those of its series.
The series is also the name of an empty object, since a clean-up that is cut short has already deleted the opening. Fixed names carry no series. The next export that succeeds aborts those: it lists them, and then checks that it has not been stopped, so none can be a later export's.
The tests had looked only for uploads with pieces, and now look for any. A request to begin that lands after the last listing still leaves an empty one.

Amazon's own service was not tried, nor a directory bucket's sessions, which botocore makes.

## A second look

By a model that did not write the change, on moto behind a proxy that enforced the policies.

The HEAD [broke keys that reach only below the result's prefix](bugs/keys-limited-to-a-prefix-could-not-write.md).
The earlier scripts for a late request and for a report beside an export waited for a PUT of `result.json` or `report.html`, which are now uploads. Copies that hold back the upload's completion instead pass, as does the script for an outage, unchanged.
The test that replaced the expected failure is sound: it still lands every delete late, and now on four kinds of server. `buckets.py` is stricter, and `test_places.py` still reaches the listing.

## Cases that the manual leaves out

- A server that takes no connection in a command's first 30 s counts as a wrong setting. On a server that ignores `Range`, objects over 64 MiB are refused. On one that ignores `If-Match` for deletes, `--overwrite` is refused, so use a new prefix.
