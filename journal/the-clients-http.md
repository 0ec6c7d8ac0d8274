# The client's HTTP, and when it gives a call up

**Problem.** The client of a gateway used `http.client`, knew no proxy, and renewed its patience at any line of an answer. Model-run tests of 94699a4e broke it with six ordinary proxies; see [the bugs](bugs/proxies-broke-calls.md).

## The library

| Option | Why, or why not |
|---|---|
| urllib3's pools | Read, and not built. They send under the timeout for connecting, keep one timeout for the first line and all later ones, and raise when a TLS peer has refused an upload early, which loses its reason. |
| httpx | Not tried. It would add five packages to the client, and has the same single timeout for reading. |
| **urllib3's connections** | One package of pure Python, which botocore needs already. It tunnels through `http://` and `https://` proxies, and reports an answer that is cut short. The standard library reads `HTTPS_PROXY`, `NO_PROXY` and the system's settings. |

## A slow upload

A tunnel takes 3 MB at once and passes it on at 100 kB/s. The client then sees nothing for 30 s, just as if its gateway had died.

| Option | Why, or why not |
|---|---|
| Heartbeats while the gateway receives | The first guess. As far as we know nginx, it stops sending a body once the answer has begun, and by default the gateway sees no byte until nginx has all. Not built. |
| A longer wait for larger files | A gateway that is paused would hold its client for minutes, where the docs say 10 s. |
| Twice the wait at each repeat | The case would send its file three times. |
| **Ask the gateway beside the upload** | While no bytes move, a thread says `hello`. The upload is cut after 10 s with neither, and otherwise after the call's patience, within 60 to 600 s. The case sends its file once. |

Behind one name, a `hello` may reach a sound gateway while the upload's own is paused. The wait is then that patience.

## The deadline

An answer that begins renews it, but only four times in a row, unless the call follows a job that goes on without it. So a wait outlives a proxy that ends every request after 15 s, a long export outlives a few killed gateways, and an export that can never finish ends. Resuming an export was not built: the gateway keeps nothing between calls, so it would fetch the whole result again all the same.

## What it cost, and what was tried

A command through a gateway imports 25 ms more: 31 ms for 6, as the median of three on a shared machine.

The analysts' tutorial ran through nginx with TLS and only `proxy_pass`, under `/cp/`, and through a tunnelling proxy at once. A fit of 2.8 MB of files was refused there with the proxy's 413, and ran with `client_max_body_size`, also through an `https://` proxy. Chromium followed the pages under that prefix at 1,200 and 375 pixels, and the status page recovered by itself after its only etcd was stopped for about 20 s. CI has relays in place of nginx, and no browser.
