# A gateway took its client's machine for its own

Status: fixed. The two faults on Windows were tested only by imitation on Linux, for lack of Windows or Wine.
Cases: gateway-15, public-3, public-10

**Found by** model-run tests of 94699a4e.

| How it showed | Cause | Fix |
|---|---|---|
| An operator's machine had three of a data folder's four weeks. Through a gateway the fit took 36,000 of 48,000 taps. | The client sent what it found, and nobody asked the nodes. | The gateway lists an operator's folders and globs on the nodes. If they have more, and all that was sent, they read their own. If each side has more, it refuses and names the two options. |
| Taps in Edmonton landed an hour early. | The rules were those of the gateway's `tzdata`, and not the client's. | If the releases differ, the client sends a checksum of each zone. A zone that differs is refused, whether an option, a dataset, a result or a file names it. |
| On Windows, `*.csv` left out `APRIL.CSV`. | Client and gateway both matched by case. | The client also sends such files, by name. |
| On Windows, `/srv/taps --no-upload` was refused. | It became `C:\srv\taps`. | A path from the root without a drive goes as it was typed, also in `--moved`. |

**What was rejected.** Sending the client's rules would spare the refusal. But every node would then parse a binary file of an analyst's making, with a parser that was not written for strangers' input. Refusing whenever the releases differ would stop every analyst several times a year, for zones that have not changed.

**Cost.** One listing for an operator's folder, after the upload. About 20 kB for a call with files, if the releases differ. A zone is also refused if only its distant past differs. The first fix missed the questions whose files the gateway reads itself, when a cell names a zone.

**Test.** `tests/gateway/test_other_machines.py`.
