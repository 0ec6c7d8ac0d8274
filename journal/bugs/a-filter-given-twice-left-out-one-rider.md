# A filter that was given twice left out one rider

Status: fixed.
Cases: gateway-6a, gateway-6b, gateway-13a, gateway-13b

**Found by** a model-run test of 94699a4e.

**How it showed.** An analyst's `--where 'station!=Hermit Hill'` was refused, and passed if it was given twice, or came with a warm start from a busier week. Two results then differed by one rider's 44 taps. The same counts failed after 21 s where a job would have stalled, and a warm start ignored `--stall-timeout`.

**Cause.** Each filter was turned round beside all the others, so its twin left no row to count. Inherited filters were passed over. The count was a query, which gives up after four tries.

**Fix.** Each filter is counted beside all others, beside those of other columns, and alone. If each such set of riders is empty or has ten, so has their union, which covers a column's filters together and all together. Every subset would take 32 counts for four filters. Inherited filters are counted too, but for an operator's filter of the riders' own column: leaving out a staff card is ordinary, nobody is told which card it is, and a refusal would end every analyst's question of that result. The count and the fetch of a result now wait as long as the call says, and tell of the stall.

**Test.** `test_no_filter_may_leave_out_only_a_few_riders` and the two tests after it in `tests/gateway/test_privacy.py`.
