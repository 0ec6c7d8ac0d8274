# Three kinds of input that look like sound ones

Status: open, but for the late `--thousands`, about which an add now asks.
Cases: K17, K18, K23

**Found by** a model's reading of the journal and the manual, for the list of known bugs. The remedies below were weighed, and none was built.

| How it shows | Why it is still so |
|---|---|
| A dataset of e85b66e takes a later `--thousands .`, although it had read `1.200` as 1.2. It also lacks the incomplete rows that earlier releases dropped (K17). | That release kept only the number, which `1,2` gives too. Refusing every such add would refuse the feeds with decimal commas for which an add now asks for that very option. The dropped rows were never stored, and `uncounted_days` names their days. |
| A day whose file is missing is fitted if over a tenth of a usual day's rows came late (K18). | By its rows, such a day is a holiday or a strike. A higher share would refuse those, and it already refuses some rainy Sundays of bike trips. A manifest tells the two apart. |
| Old files under the mount point of a read-only share are fitted while it is not mounted, unless it has a marker (K23). | The machines then list what a sound share would. Refusing a share that cannot be stamped until it has a marker would end it, as it does for local folders, but would stop every such cluster at its upgrade. |

**A second reading** looked for a fix of the last two that refuses no ordinary input, and found none. Nothing was built.

- The missing day's test has one table in which a Wednesday has a fifth of its rows. A holiday gives the same bytes. Only daily deliveries hold more evidence, since all of the day's rows then lie in a later day's file. But a holiday Monday in a weekly file looks so too, and [partitions by date hide it](../nearly-empty-dates.md#sparing-a-date-whose-rows-are-not-all-late).
- In the share's test, no machine has ever seen the share mounted, and nothing can be written to it. All that they can list is what a sound read-only folder of those files would give. So the user must say one thing more, and `--marker` is that word.

**A late `--thousands`** is now refused on such a dataset with values, until the add also says `--yes`. Only its owner knows whether the old files had `1.200`, and the dataset then remembers the option. A feed with decimal commas is so asked twice, once in its life. The last test of `tests/upgrade/test_readers_of_datasets.py` shows it, and an earlier one there now says the word.

**Tests.** The other two are expected to fail: the last tests of `tests/cli/test_nearly_empty_dates.py` and `tests/listing/test_false_declarations.py`.
