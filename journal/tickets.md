# A changing call has a ticket, which the ledger spends

**Problem.** A call can arrive twice, or late: a gateway is paused or cut off, or a proxy holds the request with its connection still open. At `94699a4e` only submissions had a ticket, and it was a reading of a gateway's clock. Everything else went by a name. [The bugs](bugs/late-and-repeated-calls.md) included a lost dataset.

## Options

| Option | Why not, or what was kept of it |
|---|---|
| Cancel an abandoned call's work | A proxy hides that the client has gone, and a paused process cancels nothing in time. |
| Refuse an object that is newer than the ticket's time | It compares the clocks of two machines. |
| Only compare and swap on the object's id | Kept, since it alone protects against a call that was given up and never repeated. It is not enough: a late `token add` would bring back a revoked token, and a refused call could succeed later. |
| Derive a job's id from the ticket, as before | A repeat needs a new id when an upload broke off, and a deleted id does not say whether a user deleted it. That was case gateway-1d. |
| One list of spent tickets for each token | A busy token needs about 4,000 entries, or its own slow calls expire. That is an estimated 60 KB written with each submission, and all of its calls contend for one key. |
| 1,024 shared pages of 64 stubs | Chosen. A write is one small page, and two calls rarely meet on one. |

## The design

- `hello.NAME` gives a ticket: a random nonce, the count of its page, the token's era, and the id of what the call means. `TICKETED` in `client/remote/wire.py` lists the calls, and a test fails for a call that is in neither that list nor its own list of reads.
- The ledger knows the ticket by a hash of the nonce, the token and all arguments. So the same form with another rank is another call.
- The deciding write also reads the tokens and the ticket's page, and commits only if neither has changed. It enters a stub with the job's id, which is the answer that a repeat gets.
- A refusal is entered too, before the client hears of it. Its text is not, since that may quote a label. A repeat runs afresh, and as a rule meets the same refusal.
- The client numbers its attempts. My first draft let any refusal close the ticket. But an old attempt is refused exactly when a new one removes its half-done upload, and would have closed the ticket under the new one.
- Each attempt of a question has its own job, and deletes the job of the attempt before it.
- A new token's secret is a hash of the nonce and the ticket's id, so a repeat gets the same secret, and the ledger has neither.
- A ticket is void once 64 later stubs have entered its page. That bounds the table at 65,536 stubs, without a clock.

| What is meant | Its id |
|---|---|
| A dataset | The version of its name's last deletion. A change keeps that in its job, and each claim checks it. |
| A job's run | How often a user has restarted it. `run` would not do, since a refresh raises that itself. |
| A token | Its hash |
| A machine to forget | Its nodes' incarnations |
| The backup that `keep-files --undo` ends | Its random token |
| The jobs of `delete --older-than` | Their ids |

A client with the keys had the same faults in narrower windows. It now names the same ids, and draws a ticket for each write that it makes itself.

## Costs and limits

- Each changing call through a gateway takes one more request, and its write reads two more keys, of which `tokens` can have 2,000 entries. This was not timed.
- A cancel, a restart or a change with the keys first makes one more read.
- That read shifted the simulator's draws, and `test_an_add_without_room_for_its_spills_holds_up_no_later_change` then met the other of two true reasons. It did so for 2 of 12 seeds both before and after. It now runs six seeds, and needs the spill's reason in at least one.
- A submission, a `token add` or a `drain` means no object that could be replaced. If its client gave up with no answer, it may still take effect later, once, while its token is valid.
- A call that is written by hand without a ticket gets one on arrival. That guards it from a slow gateway, but not from a proxy that repeats it.
