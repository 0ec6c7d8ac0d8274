# A broken connection began an uploaded file anew

Status: fixed.
Cases: a lead

**Found by** independent testing of the cluster (model-run), as a lead: at 1 Mbit/s with 5 to 14% of packets lost, uploads of 40 MB failed, and in ten files needed 2.4 times their bytes.

**Cause.** A file was one request, and a connection fails after 4 s without an acknowledgement. So a file that takes longer than connections last never arrived.

**Fix.** Files over 256 kB go in pieces (`storage/pieces.py`), which double while they take under a second. The node answers with how much it has, so the client goes on from there, and from the start if the node has restarted.

**What the test found besides.** One seed still sent the file three times. When only one of two copies had succeeded, the next try began both again. The uploader now remembers who has the file.

**Test.** `tests/simulation/test_lossy_uploads.py`. Before the fix, all ten cases ended with "could not keep a file on two machines".

**Cost.** A round trip for each piece: 7 for the first 32 MB on a fast link, and one for each further 32 MB. A path that dies in the middle of a file is tried six times, about 25 s, before another node is, unless the leader gives the node up sooner. A node holds an abandoned file's pieces in memory for five minutes.
