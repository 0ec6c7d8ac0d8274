# A warm result shared the earlier one's private dates and staff

Status: fixed. Cases: none.

**Found by** independent testing (model-run).

| How it showed | Cause | Fix |
|---|---|---|
| A fit by `time:hour` that started from one by `born:hour` gave the oldest and the youngest rider's day of birth, in its report and its stripped copy. | The earlier dates were judged by the later result's column. | The origin records the modes that `--public` must name for them. `strip` also withholds the earlier factor of such dates. |
| Under `gaussian`, `strip` left out the staff's component, but the next week's copy had it in `previous/`. | Signed results record no `spread`. | The warm start reads it from the factor. |
| So it was under `poisson`, where five staff had 60% of a component. | Only `effective` was handed on, and it was 14. | `heavy` is too. The factor is read for that only where `effective` is under 40. |

A warm result of an earlier release has neither record, so its `previous/` is copied as it was then.

**Tests.** tests/cli/test_public.py.
