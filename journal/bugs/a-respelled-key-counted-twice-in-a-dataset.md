# A key in another spelling counted twice in a dataset

Status: fixed.
Cases: datasets-8

**Found by** independent testing of datasets (model-run).

**How it showed.** An earlier day came again with its UUID keys in capitals, and had 800 taps for 400.

**Cause.** Spellings were held only against the latest file, which has none of an earlier day's keys. Numbers were sought by the leader, among the latest 500 million rows, and only in an add that brought a new sign.

**Fix.** Whenever the signs of all adds allow a pair, the nodes search all stored labels and keys: see [one verdict](../one-verdict-for-adds-and-fits.md).

**Test.** `test_a_new_spelling_of_a_few_old_keys_is_refused` finds one key among 600. `test_a_keys_times_may_not_lose_their_seconds` is beside it in `tests/cli/test_add_verdicts.py`.

**Cost.** None while each column has one style. A feed that mixes styles without any pair has its stored keys read in every add.
