"""Questions that the nodes answer where the rows lie, without a job: margins, `inspect` and `verify`."""
