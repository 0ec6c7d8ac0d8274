# `--method tied --pull 0` ended with an internal error

Status: fixed.
Cases: fits-7

**Found by** independent testing of the fits (model-run): status 1, `ZeroDivisionError`.

**Cause.** The check read `0 < (pull or 1) <= 1`, in which a pull of 0 counts as none given.

**Fix.** It tests for None, and a pull of 0 is bad usage. **Test:** tests/client/test_options.py. **Cost:** none.
