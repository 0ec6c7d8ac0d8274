# Under a log link, `transform` gave an empty sample extreme weights

Status: fixed before it was released.

**Found by** independent testing (model-run), as a lead. It repeats where samples differ in their level: beside counts of a million, an empty sample's weights were up to 975 times the largest fitted one, for a log rate of -15,000.

**Cause.** The prior leaves a slice's level free. Where the components can make a constant, an empty slice's loss falls without end.

**Fix.** An empty sample is solved as if it held half an event, spread by the margins, as under Jeffreys' prior. On twelve tensors its model then holds 0.50 to 0.51 events, and its weights are at most 1.9 times the largest. Other samples are untouched, and it costs nothing.

**Test.** The last of `tests/cli/test_estimator_batches.py`.
