# A native library that was built from older sources was loaded

Status: open.
Cases: none; the project's records had it from a long fault test

**How it showed.** After the source was updated and not built again, every worker crashed, and two jobs never ended.

**Cause.** Calls through `ctypes` check no signatures, and the library was found by its name alone.

**Likely fix.** End each library's name in a digest of its C sources.

**Test.** `tests/test_native_libraries.py`, expected to fail.
