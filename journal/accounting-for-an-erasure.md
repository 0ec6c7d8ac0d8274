# Accounting for every label of an erasure

**The problem.** [An erasure went by whatever matched](bugs/an-erasure-took-others-and-missed-listed-riders.md), and [labels lay in places that it never saw](bugs/erased-labels-stayed-in-lists-jobs-and-logs.md). The cluster may keep no label in plain text, so it can compare only hashes.

| Option | Verdict |
|---|---|
| Erase every spelling that may be the same | Not built. It takes other people, for good. |
| List each likely spelling | That was e85b66e. Nobody can list `00700021` from `700021`. |
| **One digest of the loosest form beside the exact ones** | Chosen. It takes 60 bytes a label, whatever its type. |

A stored label that matches only loosely refuses the whole erasure, before anything is written. It does so even beside an exact match, since an earlier release may have let a second spelling in; a dataset with `--exact-labels` is spared that. The same digest refuses a later add, for the rider may have had no row on the day of the erasure.
`erase --exact-labels` is the way out of both. It forgets the column's loose digests, because the user may no longer have the earlier lists. That let riders back, so it [now forgets only its own](erring-toward-erasing.md).

The refusal is stored in the ledger. So it has the label's number in the list, which the client replaces, and only the form of the stored one, as `00999999`.

`protocol/core/traces.py` lists the other places. For a warm start, listing its job would have been less work than fetching the digests, but each result would have handed the rider on to the next.
A change's record is cleared by the leader, and not by the change itself, which may fail, be cancelled, or need its options in a second epoch.

## Cases that the manual leaves out

- An erasure that needs more room than the nodes hold back takes effect at once, and shows as pending until the cluster has rewritten the files.
- `erase` of a result is safe beside other commands. It also removes what an interrupted export left behind, or else fails and names what to delete. As with a dataset, it refuses if the result has a listed label in another spelling.
