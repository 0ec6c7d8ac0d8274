# The filling of a dark station was reported as a component's fall

Status: fixed.
Cases: none

**Found by** independent testing of the clients (model-run). Of two like weeks with 5,400 taps, the second had a station that was observed only on Sunday. The report said that a component had 55% fewer taps.

**Cause.** The nodes had counted rightly in the earlier patterns. The client then took off what the new fit had gained at every label that is left out. That is meant for a station that is back, which the earlier patterns lack. Here it was only the new fit's filling, which the nodes had never counted. In five seeds it took up to 170 taps from a component of 1,138.

**A wrong guess** was the solver's `hasten_levels`. The fit did fill the station with 1,008 taps for 153, since a weekday's pattern rests on a few taps of a Sunday. But such a label is named as unobserved, and no comparison should depend on it.

**Fix.** Only labels that the earlier period did not observe, or did not have, are taken off, and only by the part that is observed now.

**Test.** `test_the_filling_of_a_dark_station_moves_no_components_count` in `tests/cli/test_weekly_questions.py`. It overfills the station by hand, since a fit does so only with some seeds.
