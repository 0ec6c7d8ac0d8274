# `verify` of files refuses a key's `6:07:04` that an add took

Status: open. It has no expected failure.
Cases: none

**Found by** independent testing of [the fix for adds](a-releases-adds-recorded-too-little.md) (model-run). A fit of the same files works, and so does `verify` of the dataset.

**The likely cause** is that only adds set `Mode.pads_hours`. No fix was tried.
