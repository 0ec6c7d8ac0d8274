# A station's outage of four days hid its component's fall

Status: fixed.
Cases: none

**Found by** independent testing of the fix (model-run). A component lost 30% of its taps, and its main station was dark for four or six days. The report said that the change could not be told. With seven dark days it was told, and e85b66e told it each time.

**Cause.** The nodes count a station that has any rows, but comparisons leave out one that is half dark. All of its share, 40% of the component, was taken as doubt, whatever the other stations showed.

**Fix.** Where the compared labels hold half of a component in both periods, that doubt is at most twice the gap between the nodes' count and what the fits' own sums over those labels give. So those sums must bear out over half of a change. It reads nothing more.

Of eight long outages, none gave a false change, and the planted fall was told in seven. In the eighth the station was back for only the week's last two hours, and the report still says that it cannot tell. The next week's recovery was told in six.

**Tests.** `test_a_components_fall_is_told_though_its_main_station_was_mostly_dark` in `tests/cli/test_steady_warm_starts.py`. `tests/cli/test_unobserved.py` checks that alike weeks still show no change.
