"""From chunks to tiles: the rows of a bucket, with those of each label together."""
