# Nodes wrote private factors, and a colleague's erasure left the old ones

Status: fixed. Cases: none.

**Found by** independent testing of the operator's tools (model-run), with nodes and analysts as different users.

| How it showed | Cause | Fix |
|---|---|---|
| Analysts could not read the service's result, or export their own. | Nodes write under umask 077. | A node's file takes the mode of the folder that the client made for it. |
| `erase` said "removed", and the old factors stayed in a hidden folder. | It could rename the result but not empty it, and ignored that. | Every writer first checks that it can delete what it replaces. |
| After root's `erase`, the service could not read the result. | New files got root's owner and umask. | They keep the old ones' owners and modes. |

**Tests.** tests/client/test_shared_results.py.
