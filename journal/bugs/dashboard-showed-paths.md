# The dashboard showed the inputs' paths, and said "Recovered" too soon

Status: fixed.
Cases: pages-7

**Found by** independent testing of the pages (model-run). `exports/C0000042.parquet` was on the page. One card read "loading recover" and "Recovered". A job's name with U+202E reversed the text after it.

**Cause.** Reports had a rule against paths, and the dashboard its own, narrower one. "Recovered" looked at the state and not the phase.

**Fix.** The page names no input, and its reasons and failures go through the report's `without_paths`. The case showed only the list of inputs, but a stall for an unreadable file quoted its path too. Names are isolated with `<bdi>`.

**Test.** tests/cli/test_dashboard_page.py.

**Cost.** A reason is cut at its first path, so what follows that needs `elastic-cp status`.
