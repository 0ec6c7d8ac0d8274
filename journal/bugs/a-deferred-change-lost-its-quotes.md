# A deferred change lost the file of its quotes

**Found by** the full test run, in `test_no_byte_of_a_ledger_or_a_log_names_a_rider`. It came with [tickets](../tickets.md), and was in no release.

**How it showed.** A tiny fit with `--unknown` had the event "a note on its list; the whole message is on no running node" in place of the note.

**Cause.** A tiny job's changes wait for its next write. They are now replayed on the ledger's record, and their first events were put back one at a time.
`with_event` drops the files of quotes that no event refers to. So a plain event dropped the file before the event that quotes it had been added.

**Fix.** `with_event` takes all the events of a change at once.

**Wrong guess.** We first looked for holders that the replay had lost. The folder was not in the record at all.

**The same run** showed that the load's new check catches the planted bug `EmptyChunks` before the fault tests' checker can. The checker is now tested with that check switched off, and a second test shows
the product's own catch. We expected that job to fail, but it loads again and converges with the right tensor.
