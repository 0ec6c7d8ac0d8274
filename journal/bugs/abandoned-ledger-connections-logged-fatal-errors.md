# Clients and nodes logged "Fatal error on SSL protocol"

Status: fixed.

**Found by** independent testing (model-run), with 50 clients at once.

**Cause.** A slow request to the ledger is made to a second member too, and the loser is cancelled. By the traceback, uvloop then ends the handshake of a connection that it has closed, and writes to it.

**Fix.** The ledger's client uses the transport's own TLS layer. Three runs of a busy cluster had logged it 3, 3 and 10 times; eight clusters since have not.

**Test.** `tests/cluster/test_https.py` cancels a request at each turn of the loop. Each turn ends with the server's answer waiting, which makes the old client log it.
