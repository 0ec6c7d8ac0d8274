# A short `--time-limit` gives a far worse fit under `poisson-log`

Status: open.
Cases: fits-20

Found by independent testing of the fits (model-run): 0.278 after 5 s, and 0.552 after 40 s. The manual said that a limit loses little. The result does say that it has not converged.

**Cause.** The search hands a log link only a start, and its passes are costly and gain slowly. On 1,000 riders one exchange gives 0.16, and 15 give 0.56.

No fix was tried. It needs a better start, such as one from a Poisson fit, or faster passes.

**Test,** expected to fail: `tests/model/test_short_fits.py`, which counts exchanges in place of seconds.
