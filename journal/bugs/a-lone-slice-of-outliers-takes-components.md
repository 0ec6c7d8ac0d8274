# Under `huber`, a lone slice of outliers takes components

Status: open.

**How it shows.** One slice of values near 10,000 takes one to three of four components from the others.

**Why no step can mend it.** [The loss itself is lower there](huber-stood-still-on-large-values.md). A fit that kept the patterns would not be the optimum of the documented loss. It needs a new loss, which bounds a slice's term.

**Test.** `test_huber_keeps_its_patterns_beside_a_lone_slice_of_outliers` in tests/model/test_open_fits.py is expected to fail.
