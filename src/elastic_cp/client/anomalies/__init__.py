"""Where new input departs from what a result expects."""
