# Another name for a local folder fitted one machine's part

Status: fixed.
Cases: none

**Found by** a model that used declared folders as an operator, on three real machines in mount namespaces.

**How it showed.** `/srv/disk1/taps` and `/srv/disk2/taps` were local to all three, and the command ran on one of them. Each of these ended with status 0:

| Input | Nonzeros fitted |
|---|---|
| `'/srv/disk*/taps'` | 900 of 6,300 |
| `/srv/disk1` | 200 of 700 |
| A user's own link to `/srv/disk1/taps` | 100 or 200 of 700 |
| `.`, in a declared folder that is a link to a differently named volume on each machine | 100 or 200 of 700 |

**Cause.** There were two. Nodes pass over a pattern that begins outside their data folders, which the client took for "they have nothing", and it sent its own files.
And where one machine could follow the name, the others' empty answers counted as their parts, although their searches had never reached the folder.

**Fix.** A listing is refused if a pattern leads to a local folder on one of its machines, and to no data folder on another. Before it sends anything, the client holds its own search against the declarations.
It still sends if it has the whole folder by its stamp: a shared one, or one that is local to its machine alone.

Having the nodes search from above was rejected, since they may not read there. So was translating the client's links, since the same name may mean something else on the nodes.

**What remains.** A glob that the shell expands names only this machine's files, and cannot be told from naming them on purpose.

**Tests.** `a_name_that_leads_to_a_local_folder_on_only_some...` and `one_machines_real_path...` in `tests/listing/test_mounts_and_links.py`, and the last two of `tests/cli/test_which_files.py`.
