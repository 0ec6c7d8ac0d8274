# An erasure took other riders, and missed listed ones

Status: fixed.
Cases: review-5, datasets-2a, datasets-2b, review-3, review-16; the review's lead 10

**Found by** a review of the design and independent testing of datasets (model-run).

| What showed | Cause |
|---|---|
| Erasing 20,000 ids like `00100000` took 183 riders like `100000` | Each label was also listed as an integer. A label matched if any digest had its sieve and any had its hash. |
| A list without its leading zeros, or in another case, left riders in, and was `complete` | The erasure had its own rules for spellings, and no refusal |
| 20,000 UUIDs were refused, with words on file names | Four spellings each came to 1.6 MB |
| `007` no longer held once a column of integers became text | `7` was listed only with an integer's sieve |
| `--leave-out` missed the id −2^63 | `abs(number) < 2**63` |

**Fix.** [A label is listed in its column's spelling and in its loosest](../accounting-for-an-erasure.md). Sieve and hash must be of one digest, which also mends what e85b66e stored, with [one further step](a-releases-digest-took-another-rider-by-chance.md).

**Tests.** `tests/cli/test_erased_spellings.py`, which were written after the fix, and all fail on e85b66e; `tests/upgrade/test_datasets.py` for stored digests.

**Cost.** Whole commands on four cores and four nodes, with 5 million rows a file and 2 million cards of 12 hexadecimal digits, in three alternate runs. They include the round's other changes up to then.

| | e85b66e | Now |
|---|---|---|
| The first add | 1.45 to 1.81 s | 1.89 to 2.22 s |
| Erasing 20,000 | 1.33 to 1.42 s | 2.30 to 2.60 s |
| The next add | 1.55 to 1.60 s | 1.96 to 2.12 s |

The digests of e85b66e have no loosest form, and hashes cannot be respelled. Only repeating such an erasure finds what it missed.
