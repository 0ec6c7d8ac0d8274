# A zero or a fraction in a rare spelling was another label

Status: fixed.
Cases: loader-16, loader-20

Found by independent testing of the loader (model-run). The zero of DECIMAL(38,10) became the label `0E-10`, which no list matched. `--where price=2.5` dropped another file's `2,50`, `paid=true` dropped `t`, and `amount!=0` kept `-0.0`.

**Fix.** From the seventh edition those zeros are `0`. A row whose label a list has only in another spelling of a number, a truth or a clock is refused (`columns/near_misses.py`), until the list names it too.

**Not taken.** Matching `2,50` silently, since `1,500` may be a thousand and a half. Adding the loosest forms to a list's hashes, since stored lists would then differ from the same list given again. And `T` is not held against `1`, for both may be routes.

**Tests.** `test_the_zero_of_a_decimal_type_is_the_label_0` in `tests/tensor/test_respelled_keys.py`, and the tests of filters in `tests/tensor/test_options_as_stated.py`. The cost was not measured apart.
