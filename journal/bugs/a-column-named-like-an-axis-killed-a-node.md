# A column named like an axis killed a node

Status: fixed.
Cases: none

**Found by** a model-run test. 94699a4e has it too. A mode called `%hour` ended a node's process, and `%day` gave an internal error.

**Cause.** The tables of sums name their own axes so, beside the modes' names. Nothing kept a mode from taking one.

**Fix.** Those names are refused where the modes are chosen. Other names that begin with `%`, such as `%age`, worked and still do.

**Test.** A row of `test_bad_tables_name_the_place_and_cause`.
