# Small faults of refills and restarts

**Found** by model-run testers of the fixes of `94699a4e`.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| An upgraded dataset without a key kept rows without a time after a refill and a drop: 1,420 for 1,400. | That release noted no day for them, so a refill gave them all the last dropped day. | They get the end of their own file's last week, if that is earlier. A drop within that week still keeps them. | `go_with_their_own_week` in `tests/upgrade/test_mistyped_drop.py` |
| `--refill` could not declare a week whole if only its Sunday was kept. | The first kept date only takes a drop back, so that a repeat ends no unload. | With `--yes`, that Sunday declares its week whole. At first it needed no word, and once a refilled week could wait too, a mere repeat declared it whole. | `only_sunday` in `tests/cli/test_refills.py` |
| `restart` of a refresh logged that its coordinator was lost, and began a third time. | The restarted record kept its pin, which is the sign of a lost coordinator. | A change that begins again has no pin. | `blames_no_coordinator` in `tests/simulation/test_refresh.py` |
| "beginning again, since its files are no longer being saved before the add was confirmed" | The cause was put into the middle of a sentence. | It comes last. | |
