# A gateway fitted a half-synced file, and a stall never timed out behind a proxy

**Found by** a model-run test of the fixes for proxies and unlike machines. `94699a4e` has both.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| An operator's mirror of a data folder had every name, but a shorter last file. A gateway fitted 42,000 of 48,000 taps, where the keys refuse. | Fingerprints were compared only if the nodes had further names. | They are compared wherever both sides have a path. | `test_a_mirror_with_every_name_and_a_shorter_file_is_refused` |
| Behind a proxy that cut every request after 3 s, `--stall-timeout 8` still waited after 60 s. | Each repeat started the gateway's clock anew, and the client took any status for progress. | An answer whose last word is a stall is no progress, and the error gives that stall's reason. | `test_a_stalled_wait_that_is_always_cut_off_ends_with_its_reason` |

**What is left.** The client allows a few cut answers before its own clock starts, so that wait now ends after 28 s. Without cuts it ends after 10 s.

**What failed.** The first fix ended the wait, but blamed the proxy for it.
