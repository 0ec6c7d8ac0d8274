# An interrupted export to S3 left the cards' rows in open uploads

Status: fixed.
Cases: clients-7

Found by independent testing of the clients (model-run). With the server throttling for 3 s, each of Ctrl-C, SIGTERM and SIGKILL left 4 or 5 uploads with rows, made after the client had cleaned up.

**Cause.** A node looked for the export's `open` once, before it made its upload and its note, and the client listed the notes once.

**Fix.** A writer looks again after its note and before any row, and aborts its own upload if the export is over. A client whose clean-up stalls leaves it to its janitor, which has the usual ten minutes.
Keys that may not abort overwrite the upload's first piece instead, so that it cannot be completed.

**Tests.** The first two of `tests/cli/test_object_trouble.py`. The cost is two small reads for each part.
