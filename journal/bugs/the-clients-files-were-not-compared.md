# The client sent only its own part of the input, or nothing

Status: fixed.
Cases: history-2, storage-4, clients-12

**Found by** three independent testers: of clients' histories, of saved state and of the clients (model-run).

**How it showed.** On one of the machines that hold a week, `fit week ~/late.parquet` converged on 30,100 of 90,100 rows: one file was unseen, so the client uploaded its own view
of everything. The other way round, the machines' copies of a folder had five of the client's seven days, and the fit had five.

**Cause.** The client asked the nodes a yes-or-no question for each folder ("do you find any file?"), and never compared lists.

**Fix.** `client/api/own_files.py` compares this machine's files with the census of the machines. If they have all of them, they read. If this machine has all that they have, it sends all.
Otherwise the command is refused, and names a file that each side lacks. So is a file whose content differs between the two, and an upload of a folder inside the data folders while a
machine that may hold more of it is silent. `anomalies --cluster`, which sends nothing, refuses if the nodes lack a file. `--upload` and `--no-upload` choose a side.

A shared folder that the nodes' user may not open is still sent: the barred nodes say where they stood, and the client checks that it is the very folder that it sees.

**Not built.** Sending only what the nodes lack would spare the refusal. A job would then have both uploads and a listing, with one root for their partitions, and could not be sized from its uploads.

**Tests.** `tests/cli/test_which_files.py`, on real machines.

**Cost.** The client stats its own files. The first machine's listing settles the usual cases, as before; otherwise all are asked.
