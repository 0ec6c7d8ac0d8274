# Two sites and a thin link

## Measuring

The kernel had no netem, so `benchmarks/links.py` carries packets between two namespaces through TUN devices, with 20 ms each way, behind `tc tbf` at 100 Mbit/s.
Figures are single runs on three shared cores: a dataset of 37 million nonzeros at rank 32, with 1.56 MB of shared rows, and half of the nodes in each zone. Megabytes are of the busier direction, with headers.

## What filled the link

| What | Before | Change | After |
|---|---|---|---|
| The common sample, fetched by each of 6 searchers | 1.2 s | One node in a zone fetches each excerpt for all. A searcher's own sample comes from its zone. | 0.6 s |
| Kept models, fetched from any holder | About 0.45 s a generation, and for the owners' first rows | Holders in the own zone are asked first | Under 0.1 s |
| Both together: the search | 8.5 s, 26 to 30 MB | | 5.4 s, 17 MB |
| **The first save,** beside a straggler, on 10 nodes | 4.7 s in which exchanges stood; training sent 121 MB | A probe times the link, and the first save waits ten times its expected length, as later ones do | No save in so short a fit; 20 MB |
| The blocks' copies, for a fit of files | 36 MB, and 3 s more | They wait for as long as they would fill the link, unless the input is on the machines' own disks or something has failed | Only simulated |
| Sums of over 32 nodes in a zone | One for each 32 | A second level of relays | One; only simulated |
| Proposals of the other losses | One for each block | Relays take their weighted mean, and add the weights | One; only in the fault test |

We had expected the blocks' copies to be the worst. A dataset has none, and its first version's dense private rows were ten times an exchange and more.

An exchange takes about 0.3 s. Its 1.56 MB each way need 0.125 s, and four crossings 0.08 s. Under the non-negative losses other than Poisson a sum carries its weights, so 1.5 copies cross each way.

## The probe

Half a megabyte goes to a node in each other zone and back, up to three times, and only before copies of over 10 MB. One quick answer ends it. Under 15 MB/s the link counts as thin.
It cannot tell that a gigabit is thin for 256 machines, since one connection does not fill a wide link either. Ramping the copies up until they slow each other would, but fills the link in order to learn that.

## Left as it is

- A node that is alone in its zone within its triple sends two copies across. Forwarding the second from the first would nearly halve a save's bytes, but a paused holder would then hold up both.
- Each generation still stores four models in both zones, about 0.5 s.
- Proposals with a curvature and a weight for each row cannot be added up without the center, and cross singly.
