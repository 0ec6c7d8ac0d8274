# Proxies broke a gateway's calls

Status: fixed.
Cases: public-5, public-6, public-8, public-11, public-12, public-13, public-14, gateway-14d

**Found by** model-run tests of 94699a4e.

| How it showed | Cause | Fix |
|---|---|---|
| An export that a proxy always cut off was repeated for ever. | Any line of an answer renewed the client's patience. | Only progress does. |
| Behind nginx's defaults, a healthy wait ended as a stall. | nginx held the heartbeats back. | `X-Accel-Buffering: no` |
| An upload through a slow tunnel was begun five times, and failed. | The client took the time in which the tunnel drained for silence. | It asks the gateway meanwhile. |
| `HTTPS_PROXY` was ignored. | The client spoke HTTP itself. | urllib3 tunnels. A token in the clear, on loopback, never goes to a proxy. |
| One expired certificate of two failed half of all commands. | The first address decided. | A call is refused only if no address can be trusted, and warns of the others. |
| A valid token was called revoked. | Three places took any `Authorization` for a token. | One function reads only the scheme `Bearer`, in any case. |
| A proxy's 413 was blamed on the gateway's release. | Every foreign answer had that message. | It names the proxy. |
| A pandas `Timestamp` or a `datetime64[ns]` was refused. | JSON had no form for the one, and a number for the other. | Both travel as text. |

[The client's HTTP](../the-clients-http.md) has the options, and the wrong guess.

**Cost.** The client needs urllib3. An upload over 64 KiB has a thread.

**Test.** `tests/gateway/test_proxies.py`, and `test_a_date_may_be_that_of_pandas_or_numpy` in `tests/gateway/test_other_machines.py`.
