"""The search for components, between loading and training. `model/search/` has its mathematics."""
