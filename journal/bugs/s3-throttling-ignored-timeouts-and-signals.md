# While S3 was throttling, `--stall-timeout` and signals were ignored, and renewed keys were never taken up

Status: fixed.
Cases: clients-8, clients-9

Found by independent testing of the clients (model-run). `wait --out` and `assign --out` with a timeout of 3 s still ran after 40 s, and so did commands that had been sent SIGTERM or Ctrl-C. After a session token expired, every job failed until the nodes were restarted.

**Causes.** Some requests were made outside the command's patience. An interrupt joined threads that went on repeating their requests. Keys were read again only after a 403, and even then the request failed; Amazon answers an expired token with 400.

**Fix.** The patience covers each command's every request. `objects.repeating_while` lets the pool stop its threads' repetitions. After a 400, 401 or 403 the keys are read again and the request is repeated once: by status, since a HEAD has no body with a code.

Our first version still failed the case: before a repetition an export asks whether it is still open, and that question was itself repeated for the whole patience. Such checks now get no patience.

**Tests.** In `tests/cli/test_object_trouble.py`. The expired token is played by the test; Amazon was not run.

**Cost.** A true refusal takes two requests and a new connection. An interrupt still waits for the attempt that is under way, up to 20 s on a silent server.
