# The exporter's manifest

**The problem.** A missing file, text cut between lines and a flipped bit are [each a valid input](bugs/damage-that-leaves-a-valid-file.md), so no reader can know. The exporter does, and says so in `_manifest.json`.

**Where to check.** Only the third of these was built.

| Option | Verdict |
|---|---|
| Each machine checks while it lists | On a shared folder every machine would hash every file, at every listing. A machine without the manifest could not check its files, and none could say that a file is missing. |
| List the manifest as one more input file | No new message, but machines whose exporters each wrote their own would be refused for different files under one path. |
| Listings carry the manifests' bytes. The coordinator compares their union with the union of the files, and asks the readers to measure. | Chosen. It sends nothing where no manifest exists. Each file is measured once, and each machine's own copy once. |

Uploads are checked by the client before they are sent, and have a checksum from then on.

**Choices.** An unlisted file is refused, since it is a stale part or one that is still being written. JSON without `files` is another tool's and is passed over, as all names with `_` were before. Anything else that does not parse is refused, since a manifest can be cut off too.
SHA-256 is slower than our own hash, but every exporter has it. Rows of text are counted by the reader under the job's options; counting line ends would be wrong for titles, empty rows and `--multiline`.
`verify` does not look at manifests: a part has only some of the files, and it recomputes the loss anyway.

## Independent testing

By a model that did not write this. One of three nodes was killed while it hashed a file, in four runs: the sound input was fitted and verified, and each of three wrong hashes was refused.
Another tool's manifest whose paths start elsewhere was refused without the step that helps, so those messages now say to rename it.
The two tests that replace expected failures in `test_odd_columns.py` are sound: each refuses the damaged file and passes the whole one.

## Cases that the manual leaves out

- A manifest above `INPUT` counts if it lists a file in that folder. Machines that each hold some files may share one manifest or have one each.
