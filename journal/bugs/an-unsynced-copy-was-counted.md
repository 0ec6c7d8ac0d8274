# A copy that is not yet synced can be counted

Status: open.
Cases: none

**Found** by a model-run check, in one of 3,400 fresh seeds: `python -m tests.simulation --seeds 1200077014`.

**How it shows.** A job ends on an earlier version, whose files it commits again. The record names a fourth holder, whose slow disk has the file but has not synced it. Three other copies were durable, so nothing was at risk in that run.

**Cause, by reading.** `Store.list_folders` lists a file as soon as it has its name. `durability.secure_again` and the repair count what is listed. So a copy under way could pass for the second one, if the others were lost just then. It was not tried on `fe49e0b7`.

**Left to try.** Leave out of a listing the names whose first write has not ended. A file that is being mended must stay listed.
