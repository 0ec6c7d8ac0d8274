# Where the pages disagreed

A model that had not written the manual listed its promises at `94699a4e`, and found 24 places where it disagreed with the aims or with itself. The rule was to mend the code where a page promised more than it did. That was possible for some. For the others, the page had said something that no code could or should do.

| Disagreement | What gave way |
|---|---|
| An admitted breach of P2 | [The code](closing-the-center.md) |
| "Converged" had an exception under `gaussian`. | [The code](auditing-a-rest.md) |
| D4 did not cover files that are named for a rider. | [The code](erased-names-keep-their-places.md). The disk of a machine that never returns is now named as out of reach. |
| `elastic` was slower than `sync` under failures. | The code, to a draw. The manual says that `tied` is the published rule. |
| Rates of false changes differed between pages. | They were measured again. |
| Only 51 of the suite's 83 cases had been run. | All were run. |
| The README's refresh had no key. | It was timed with one. |
| A local cluster has both copies on one disk; a restore or a lost ledger undoes saved work; `verify` needs the whole result and the input as it was | Nothing could. The promises say each in place. |
| Some figures rest on one seed, or on 496 machines. | Nothing. The pages say so. |
| A job "never" ends on a worse version. | The page: it does if every copy of the better one is lost, and then as `stopped`. |
| A late row after a drop; erasures when the ledger goes back; whom a token shows; the audit record on standard output | The page that was less exact |
| A stall "within 5 s", beside 30 s for a hung read and 60 s for a hung disk | The page. Until then, a hang cannot be told from a slow disk. |
| `--memory` as "the most" that is used; "complete or not at all" in object storage; "never" a partial tensor | The pages, which now have the conditions that their neighbours had |
| The changelog's claims on crowds and failures; whether old commands run; where work can move; four small ones | The pages, by the measurements |

P1 to P5 and D1 to D4 now stand first in [the promises](../docs/promises.md), and the timings have [their own page](../docs/failures.md).
