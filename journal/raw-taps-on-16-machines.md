# Raw taps on 16 machines

**The question.** Does a fit of 5.4 billion raw rows end without a stall on real, full links of 1 Gbit/s, and where does its time go? One machine cannot tell: its nodes share their cores, and its links are modelled at a fortieth of that speed.

**The answer.** It ends, in one epoch and with the exact total: in 107 s without a key and with no stall, and in 114 s with a key and **one stall of 7 s**. On free links it takes 63 s, which is 0.70 of 6a687fa's time and far from the aim of 25 s.

## The method

Commit 6a96c18b ran on 16 VMs of 8 cores (AMD EPYC), with 128 nodes, TLS, BBR, and etcd on three. Each machine wrote 4 GB with `generate --raw --weeks 8 --part I/16` into a local folder, which was not evicted from the page cache.
That is 5,440,132,499 rows of 68 million cards, in 1,736 files. One of the machines ran the client, and received the result of 2.0 GB:

    elastic-cp fit taps --cluster cluster.json --modes card,station,time:hour-of-week,fare --rank 32 --out result

The VMs' traffic goes through tunnels that use their own cores, in packets of up to 60,000 bytes, and their processors can differ by twice. The new code's runs shared one standing cluster, in the table's order.

**Each case ran once, so none is a worst of three.** The key on free links, and 6a687fa on capped ones, were not run.

## The runs

| | Free links | 1 Gbit/s | 1 Gbit/s, `--key card,transaction` | 6a687fa, free links |
|---|---|---|---|---|
| **The whole command, seconds** | **63.5** | **107.0** | **114.2** | **90.6** |
| List | 6.8 | 8.5 | 14.3 | 8.8 |
| Survey | 0.7 | 0.8 | 1.0 | 0.9 |
| Shuffle | 25.0 | 44.1 | 46.7 | 52.2 |
| Labels and build | 3.7 | 3.8 | 4.5 | 2.7 |
| Search | 6.8 | 13.6 | 10.9 | 7.4 |
| Train, 7 exchanges | 12.3 | 14.0 | 14.5 | 10.6 |
| Save | 2.3 | 4.3 | 4.7 | 2.1 |
| Export | 4.5 | 16.2 | 16.3 | 4.6 |
| Stalls | 0 | 0 | 1, of 7 s | 3, of about 1 s |
| Epochs | 1 | 1 | 1 | 1 |
| Bytes a row sent; received | 18.5; 17.9 | 20.4; 17.9 | 22.3; 20.2 | 40.8; 38.7 |
| The same in the shuffle | 11.2; 11.2 | 13.5; 11.2 | 15.4; 13.4 | 33.4; 32.0 |
| Seconds that the busiest link's bytes need | | 61.2 | 67.5 | |
| The command's ratio to that | | 1.75 | 1.69 | |
| Peak GB in use: the largest machine's; all added | 9.9; 142 | 10.8; 152 | 13.1; 202 | 10.2; 151 |
| GB in use before the job, all added | 11 | 23 | 32 | 12 |
| Fit | 0.30620 | 0.30618 | 0.30618 | 0.30612 |

Bytes are from the interfaces' counters, with copies and the export. They meet the aim of 36 a row, and the ratio misses its aim of 1.3. The busiest link is the client's.
Every run has the generator's total and the same 5,317,509,739 nonzeros, and the fits agree within 0.03%. Neither capped job had reported every block on three machines when it ended.

## The stall

It began 3 s into the keyed shuffle, with no fault. Up to 16 nodes could not reach up to 36 others, and 436 `Deliver` calls were repeated after `Connection timed out`, all within 10 s. The rest of that shuffle had none, on links as full, and nor had the two other runs.
So the trouble is in the shuffle's first burst. This job began 10 s after the last one's export, and the capped job without a stall began after seven idle minutes. The cause was [the kernel's timeout on idle connections](full-links.md#a-second-look), which is mended.

## Where the time goes

The gains are estimates, and none of the remedies was tried.

| Bottleneck | Evidence | What to try |
|---|---|---|
| The shuffle's processor time, on free links | Six of eight cores are busy for 25 s: 440 core-ns a row, a third of it in the kernel. That includes the tunnels. | Profile it on separate machines, where TLS and the sockets are paid for. Send one message for each machine instead of each node. |
| The shuffle's tail | Under the cap, links are full for 33 s, and then nearly idle for the last 6 to 9 s. Single sends last up to 13 s, and 21 s with the key. | See whether those connections wait in TCP's backoff or are paced too slowly: up to 7 s. |
| Bytes that never arrive | In the capped shuffles, 17% and 13% of the bytes that were counted as sent were not received. On free links it is 0.5%. | A budget that also shrinks at a loss. Repeat with packets of 1,500 bytes first, since the large ones may be the cause. |
| Listing | One `Describe` call takes 6 to 14 s, with no traffic, no wait for the disk and about one busy core a machine. 6a687fa lists as slowly. | Share a machine's 108 files among its eight nodes: 5 to 12 s. |
| Training waits | A node trains for 4.2 s on average, and spends 8 to 9 s in exchanges. The longest period takes 2.1 to 2.7 s, against a mean of 0.6. | Smaller blocks for slower machines, and copies that yield the cores: up to 7 s. |
| The search, beside the blocks' copies | Only 32 nodes run trials. Under the cap, 2.4 and 3.6 s pass between `EndSearch` and `Serve`, against 0.5 s. | Let the search's messages go before the copies: 4 to 7 s under the cap. |
| The export | 2.0 GB through the client's link need 15.8 s, and take 16.2. | Only fewer bytes, or nodes that write to shared storage, can help. |

On free links the phases other than the shuffle take 38 s, so no shuffle alone can reach 25 s.
