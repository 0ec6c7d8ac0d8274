# A native library that was built from older sources was loaded

Status: fixed.
Cases: none; the project's records had it from a long fault test

**How it showed.** After the source was updated and not built again, every worker crashed, and two jobs never ended.

**Cause.** Calls through `ctypes` check no signatures, and the library was found by its name alone.

**Fix.** A library's name ends in a digest of its C sources, which are installed beside it. A stale one is therefore not found, and the error says to reinstall. The digests are taken at import, so a running node cannot pick up a newer build either. A number to raise by hand would be forgotten, and files' times do not survive copies.

**Test.** `tests/test_native_libraries.py`.

**Cost.** Each start reads about 25 small files. A checkout keeps its older builds until it is cleaned.

## Such a machine still joined, and failed every job

Independent testing of the operator's tools (model-run) started one machine of four from a checkout that was not built again. It was `up`, and each job ended with `internal error: Prepare failed: ImportError`, since a library was looked for at its first use. The same went for anything that is imported late, such as botocore.

Now a machine's parent process loads every native library, every module of the model, the protocol and the readers, botocore and tzdata before it forks a node, and `node` ends with the cause. A local cluster is spared the imports: its nodes all have the client's install. Ending a node at an `ImportError` in a job was the alternative, but a fault of all machines would then never end the job.

**Test.** `tests/cluster/test_broken_install.py`; without the fix the nodes listen. **Cost.** A machine starts a little later. A dependency that imports and then misbehaves on one machine is not found by this.
