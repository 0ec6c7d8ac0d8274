"""Exact sums of a fit's rows by day, hour and label, which a result keeps so that periods can be compared."""
