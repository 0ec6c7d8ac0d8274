# The gateway's pages froze it, hid reasons, and did not recover

Status: fixed.
Cases: gateway-12, and faults that have no script

**Found by** model-run tests of 94699a4e, most in a real browser.

| How it showed | Cause | Fix |
|---|---|---|
| A filter of dates up to the year 9999 stopped the gateway for 25 s. | The form was parsed on the event loop, and a range was spelled out before it was counted. | Ranges are joined and counted as numbers. Forms and calls are read on a thread. |
| A misspelled mode gave only "bad input". | The page came from a snapshot that all readers share, which has no reasons. | The form waits up to 3 s for the load, and returns with the reason and the entries. After that, the status page tells the submitter. |
| "from 1 to 256, not ..." | Only a call's texts counted as known to its sender. | Its numbers do too. |
| The status page kept an error until it was reloaded. | Its script threw on a page without the line that it writes to. | It keeps the last good page, says so, and goes on. An error page in its place renews itself too. |
| With the cluster down, a report gave no answer in 45 s. | A page had a command's 600 s of patience. | It has 3 s. |
| The second dataset's form had the first one's modes. | A list cannot change other fields without a script. | Each dataset has its own form. |
| With one machine, the page lacked the note that fits will stall. | Only `status` added it. | Both do. |

Smaller ones: the keyboard's focus survives a renewal, Back to a refused form works, signing in leads to the page that was asked for, all jobs can be listed, and the table of changes stacks on a phone.

**Still so.** The time left of a fit is an estimate, and once read 24 s when 2 s were left.

**Test.** `tests/gateway/test_pages.py`. The script's behaviour was tried in Chromium, which CI does not have.

## Tried again

All thirteen faults but the tenth, which is about a comparison's contents, were tried again by a model's script in Chromium. It went through nginx with its defaults, with TLS and under `/cp/`, to two machines with etcd. Signing in, the report, the changes, the form and the status page were seen at 1280 and 375 pixels, and none was wider than the window. The analysts' tutorial ran from the pure-Python wheel through that nginx and tinyproxy's `CONNECT`. nginx refused an upload over 1 MB, and the message named the proxy.

Three small faults were new. The page of changes dropped the notes of its table, such as which labels it leaves out. The browser refused a time limit of 2.5. Back from a refused form led to the first dataset's.
