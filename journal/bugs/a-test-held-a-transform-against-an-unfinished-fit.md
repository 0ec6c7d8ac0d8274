# A test held `transform` against a fit that had not come to rest

**How it showed.** `test_under_half_of_a_sparse_slices_cells_stand_for_all` failed every time on one kind of machine, also at 94699a4e: 3.0% where 2% is allowed.

**The cause.** The test asks whether a sample of cells stands for all, and took the fit's rows for the truth. That fit is cut off at 1,000 exchanges, and its path hangs on rounding. Here it had a setback, and one row of 120 ended 0.33 nats from its optimum. `transform` on all cells was 3.6% from the fit too. Five other seeds gave 1.0 to 1.5%.

**The change.** The test now holds the sample against all cells, within 1.5% (0.8 to 0.9% on six seeds). It still holds all rows but the worst against the fit's, within 2%.

**What stays.** That such a tiny fit under a log link does not come to rest is a known issue.
