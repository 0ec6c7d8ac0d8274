# A native library that was built from older sources was loaded

Status: fixed.
Cases: none; the project's records had it from a long fault test

**How it showed.** After the source was updated and not built again, every worker crashed, and two jobs never ended.

**Cause.** Calls through `ctypes` check no signatures, and the library was found by its name alone.

**Fix.** A library's name ends in a digest of its C sources, which are installed beside it. A stale one is therefore not found, and the error says to reinstall. The digests are taken at import, so a running node cannot pick up a newer build either. A number to raise by hand would be forgotten, and files' times do not survive copies.

**Test.** `tests/test_native_libraries.py`.

**Cost.** Each start reads about 25 small files. A checkout keeps its older builds until it is cleaned.
