# A fit converged two passes after a recovery, while its loss was rising

Status: open.
Cases: none

**Found by** the long fault test at `bb52a26`, with `--nodes 16 --seconds 200 --seed 7102 --stall-limit 5`, on a loaded machine. One job broke the rule "a fit converges only at rest". No other rule broke, and the run was not repeated.

**How it showed.** The job was `negative-binomial` at rank 6. Its gauged loss had gone from 96,221.7 to 96,221.6 in the four passes before an epoch ended. The next epoch gauged 96,248.6 and 96,252.9, refitted, and converged.
The rule allows a pace of about 1.05 a pass in either direction, and looks only within the epoch. The last gauge is 0.15% of what is explained above the best. The gauged null loss also moved between the epochs, by 22, so the two are not of the same cells.

**Cause.** Not traced. The controller may count a rise as rest, or go by the rounds of the earlier epoch. Whether the product or the rule is wrong is not settled, and neither was changed.

**Test.** None yet.
