# `gaussian` ended 0.9 and 1.2% below 56597c8 on one `neighbourhoods` tensor

Status: open.
Cases: none

From [the project's own measurements](../contrast-and-ablations.md), where seeds differed by about 0.4%.

It was not reproduced, and has no test. On three small planted tensors of 60 patterns at rank 16, four seeds each ended at the same fit to four places, which shows no short search.
The release before was not run again, and no fix was tried.
