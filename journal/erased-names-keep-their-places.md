# An erased name keeps its place

**Problem.** A stored file's path did three jobs: it ordered the file's rows, it told the file from others, and it could name a rider. `94699a4e` served the third by putting a digest into any folder `name=value` whose value was an erased label. That [moved the file in the order](bugs/an-erasure-reordered-numbered-folders.md), and hid it from later adds. Any other name, such as `C123.csv`, stayed as it was.

No stored form can both hide a word and compare exactly with every later path, since such comparisons would spell it out. So the question was what to give up.

| Option | Outcome |
|---|---|
| A number for each file's rank | Not enough. It fixes the stored files among themselves, but a new file still has to be placed among them by its path. |
| Rename only folders of the erased column | Rejected. It mends the order, but leaves `C123.csv`. |
| Rename only files that have no row left | Not built. It needs a count of every file's rows, and leaves `refund-C123.csv` if that has one row of another rider. |
| Store the text that sorts just before the word | Rejected. It is exact, and it is the label less one. |
| Replace the word by a digest, sort the name after its neighbour, and take the word back from each add's listing | Chosen |

None of the others was measured.

**How it works.** `tensor/stored/erased_names.py` has the rules. The stored files never change places. An add that lists any path with the same word, as every add of the whole folder does, works with the true paths in memory, and hides them again when it saves. Any other add, and an unload, asks the nodes for the files that match the rest of the path. If the file is gone, the hidden name follows the stored name before it. A new name that begins alike may then be earlier or later, so an add that would correct that file's rows [stops and asks](bugs/hidden-names-and-edited-files.md).

Dates and numbers below 10,000 stay, but for `card=12`. In `batch=0012` the number is nobody's id, and replacing it would be the only sign that card 12 was erased.

**Wrong guess.** A stand-in seemed to need writing only once. But if an add lists one of two hidden neighbours, the true name passes the other's stand-in. And a stand-in quotes its neighbour, who may be erased next. So all stand-ins are worked out again whenever a name changes.

**Upgrade.** The digests are those of `94699a4e`, so its renamed folders get their names back in the same way. One that no add lists follows the folders that were added before it.

**Cost.** An erasure tests every run of words in every stored name, and an add only those of its new names. If any path has a digest, an add also hashes the words of its listing. One that does not name their folders lists the files that match. This was not timed.

**Tests.** `tests/tensor/test_erased_names.py`, `tests/cli/test_known_files.py`, `tests/cli/test_folders_of_riders.py` and `tests/upgrade/test_renamed_folders.py`.
