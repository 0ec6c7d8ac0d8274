"""Finds the components before training, by many cheap fits to samples of the slices.

A *searcher* is one node with two samples in its memory. A *trial* perturbs a model, trains it on the
searcher's own sample, and scores it on the sample that all searchers share. The *tournament* keeps the best
models, and has the next generation of trials start from them. journal/search.md has the measurements.
"""
