# A viewer got the fit of one rider

Status: fixed.
Cases: gateway-3a to 3f, gateway-14c, K27

**Found by** a model-run test and a model-run review of 94699a4e.

**How it showed.** An operator's fit without a mode of cards was exported to a viewer with one rider's taps by day and hour: after a filter on the time, once its dataset was deleted, had grown or had dropped those days, and from a file. `status` gave its shape while the export was refused. With a column called `account`, nobody was counted at all. `dataset show` gave a lone rider's rows by day, and `jobs` a rare station that the job's own `--public` allowed.

**Cause.** The verdict was worked out at each question, from names and from the dataset's present state, and passed when it could not tell.

**Fix.** [The load counts the riders](../riders-are-counted-at-the-load.md), and one function judges from that. A status is built from listed fields. The same reading found four more routes, which are closed too: an erasure's status and log had the rider's number of rows, a restarted job's log had the earlier load's figures, the status page had a withheld job's curve, and a warm start carried the sums of a withheld result into one that was shown.

**Test.** `tests/gateway/test_lone_rider.py`, and `test_a_listing_shows_a_filters_labels_only_if_many_riders_use_them` in `tests/gateway/test_privacy.py`. The first version of the search found the rider's count in a report, since nobody else travelled in that hour. That is the manual's limit of aggregates, so the test's crowd now shares the hour on one weekday. The search also passes over the total of erased rows, which is a stated limit.
