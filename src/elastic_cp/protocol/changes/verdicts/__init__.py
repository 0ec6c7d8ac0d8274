"""The refusals that need a look at the stored rows, so that an add refuses what a fit of all files would."""
