# A lost greeting hid which machine was cut off

Status: fixed.
Cases: simulator seed 7325763

**Found by** 30,000 fresh simulator seeds.

**How it showed.** One of three machines lost its large packets for good. The job stayed `stalled (m2.0 cannot reach m0.0)`, though the path between those two was sound.

**Cause.** A peer is reported as unreachable from a failed call until a greeting gets through, and one greeting followed each failure. Here a `Shuffle` to the sound node was lost, and so was its greeting.
The repeat arrived and rightly waited for the machine that was cut off, so it never failed again, and no other greeting was sent. Each node now seemed cut off from two machines.
Two were set aside, which leaves too few, so all stayed in use and none looked better than another.

**Fix.** The greeting is repeated for as long as the call is reported (`Peers._greet`). That holds for every kind of call. It costs no message on a sound path.

**A wrong guess.** That nobody was set aside: the log shows only epochs, and none ended.

**Test.** `two_lost_messages_do_not_hide_which_machine_is_cut_off` in `test_rare_meetings.py`, which fails with the single greeting put back. A first story lost the call at once, so its complaint was older than the true ones, and it missed the bug.
It was not staged on real processes, where it takes the loss of two chosen messages inside TLS.
