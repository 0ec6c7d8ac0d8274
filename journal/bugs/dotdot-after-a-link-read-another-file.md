# `link/../name` was read as another file than the one that every other program opens

Status: fixed.
Cases: clients-20

Found by independent testing of the clients (model-run). With `current` a link to `archive/2025/week-11`, `fit current/../week-10` fitted `./week-10`
(700 taps where the folder that was meant has 20,000) and ended with 0. `verify` agreed, since it shortened the path alike.

**Cause.** `objects.absolute` used `os.path.abspath`, which cancels `name/..` as text.

**Fix.** It walks the path, and resolves a link only where `..` leaves it. `os.path.realpath` on the whole would have been shorter, but a link's own name matters:
it may be the name under which the nodes know a data folder, or a partition such as `week=11`.

**Test.** `tests/client/test_places.py` compares every path of four steps through a tree of links with what the system opens. The cost is one `lstat` for each `..`.
