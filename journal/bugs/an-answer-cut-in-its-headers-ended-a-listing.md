# An S3 answer that was cut within its headers ended a listing

**Found** by a model-run test of `e7d4e815`, with a proxy that hung up.

**How it showed.** The second page of a listing ended within its headers. A fit then used half of the rows, with status 0. A read that was cut so ended `verify` with a `KeyError`.

**Cause.** Python's HTTP client takes the end of the connection for the end of the headers. Without a length, it then reads an empty body, which botocore parses as a page without keys.

**Fix.** `objects.ask` repeats a request whose answer lacks what every whole one has: any field of a listing or an upload, and an object's length and tag.

**What stays.** An answer to HEAD that has its tag, and is cut within the digits of its length, passes.

**Test.** `test_an_answer_that_ends_within_its_headers_is_asked_for_again` in `tests/cli/test_object_trouble.py`.
