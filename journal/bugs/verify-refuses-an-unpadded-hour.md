# `verify` of files refused a key's `6:07:04` that an add took

Status: fixed.
Cases: none

**Found by** independent testing of [the fix for adds](a-releases-adds-recorded-too-little.md) (model-run). A fit of the same files worked, and so did `verify` of the dataset.

**Cause.** The result of an earlier release's dataset reads keys as that release did, as text, and only adds set `Mode.pads_hours`.

**Fix.** Such a result's files have the hours of their keys padded too.

**Wrong guess.** That padding was enough. The files' samples were also compared, before any row was padded.

**Test.** `test_the_hours_of_a_key_may_be_spelled_otherwise_than_the_release_stored_them`.
