# A stripped copy showed one rider

Status: fixed.
Cases: gateway-10b, K32, K66, analyst-19, t2-4, t2-9

**Found by** model-run tests of 94699a4e, and a model's reading of it.

| How it showed | Cause | Fix |
|---|---|---|
| The totals of all stations, less those of the shown ones, were the taps of a withheld station's only rider. | The label left only the tables that have its mode. | If the withheld labels have no more rows than nine riders can make, the sums also lose the least busy common labels that cover the same days and hours. Their factors stay. |
| The sums had the busiest card's exact count at each station. | `changes` needs a bound on what one card can move, and the copy kept the counts. | Each label gets a power of two, of at least 256. `erase` does the same. The erased rider's taps stay in the sums, since a result has no rows to subtract. |
| A copy without dates had the days of erased rows, which may be birthdays. | They lie in the dataset's version, and not among the dates. | They go with the dates. |
| A column `origin` showed addresses of IPv6. | A letter ends a number, and those addresses have letters. | They count as long numbers. So do short ones of IPv4, which the case's control showed. The halves of a pair are judged apart, which had hidden `1001 → 1002`. |

**What failed.** Taking the withheld rows out of the other tables instead would leave the rider's hours in the margins of a Poisson fit. Hiding only the smallest station left the rider's weekends bare, since that station had none; the seeded test found this. Without the common label in its sums, `anomalies` of the copy expected 0 there, so it now leaves such a label unjudged. One bound for all stations, that of the busiest, hid a closure beside a card with 4,000 taps.

**Cost.** `changes` of such a copy lacks those common labels. Through a gateway it has them.

**Test.** `tests/gateway/test_lone_rider.py`, `test_a_stripped_copy_has_one_public_mode_in_each_table` in `tests/cli/test_result_sums.py`, which had asserted the leak, the two tests after it, and `test_an_address_is_a_long_number` in `tests/client/test_privacy.py`.
