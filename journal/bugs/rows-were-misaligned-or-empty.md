# Rows were misaligned or empty in `previous_factor`, `to_ktensor` and `--beside`

Status: fixed. Cases: connectors-5, connectors-6, answers-10.

**Found by** independent testing of clients and connectors (model-run), and of an analyst's quarter.

| How it showed | Cause | Fix |
|---|---|---|
| 14 of 15 earlier stations were out of place, and dates were text. | The file was returned as the nodes had it. | It is typed and sorted as `factor` is. |
| After `erase`, row 10 of an array's model was rider 11. | Gaps were filled only for files of coordinates. | `erase` records the range of indices, so the last rider keeps a row too. |
| `observed` was 0 throughout beside a mode of dates. | Dates were matched before they became weekdays. | They are matched by weekday. Input that matches no label is refused. |

**Tests.** tests/cli/test_later_questions.py.
