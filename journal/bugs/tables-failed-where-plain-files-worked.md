# Delta and Iceberg tables, frames and S3 failed where plain files worked

Status: fixed. Cases: connectors-4, connectors-8, connectors-9, connectors-10, connectors-11, connectors-12, connectors-14, connectors-15.

**Found by** independent testing of clients and connectors (model-run).

| How it showed | Cause | Fix |
|---|---|---|
| 15 s of throttling ended a fit as bad input, and `AWS_CA_BUNDLE` was ignored. | Each library had its own client. | PyIceberg reads through ours. deltalake gets our patience, and the bundle while it opens the table. |
| SIGTERM did not end a wait for a Delta file. | The main thread waited in native code. | Another thread does. |
| A hint with a line feed, or compressed metadata, was refused. | PyIceberg tries one name. | We read the hint. |
| `anomalies --earlier` refused the fitted Delta table. | Its rows come in any order, and bytes were compared. | It is known by its version and total. |
| A wide frame was refused as over 1 GiB. | Frames were cut by rows alone. | Also at 512 MiB. |
| A bad cell in lazy input was no `InputError`. | One kind of error was caught. | All are. |
| An outage at the first request ended a command. | A server that had never answered counted as a wrong setting. | One that drops connections is waited for. One that takes none gets 30 s. |

Tables of an Iceberg catalog still use the catalog's own client and settings.

**Tests.** tests/cli/test_lake_trouble.py. **Cost.** A wrong endpoint takes 30 s to be named.
