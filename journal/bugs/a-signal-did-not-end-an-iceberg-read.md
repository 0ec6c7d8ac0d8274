# Ctrl-C did not end a read of Iceberg from a silent server

Status: fixed before it was released.
Cases: none

**Found by** independent testing of connectors (model-run). With the S3 server paused, the command still ran 15 s after Ctrl-C. A second one ended it with a traceback.

**Cause.** PyIceberg reads in a pool of threads, which Python joins at its exit. Since those threads had been given the command's patience, they waited it out.

**Fix.** Each request runs in a thread that is not joined, as deltalake's calls do. The pool's thread waits for that or for the end of the reading. Only checking between repetitions would have left one request's 20 s.

**Test.** `test_a_signal_ends_the_wait_for_a_tables_file[iceberg]` in `tests/cli/test_lake_trouble.py`.

**Cost.** A thread for each request, not measured.
