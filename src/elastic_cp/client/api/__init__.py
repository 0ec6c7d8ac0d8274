"""Clusters, jobs and fits, as Python programs use them."""
