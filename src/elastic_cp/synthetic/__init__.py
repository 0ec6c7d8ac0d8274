"""Synthetic input with planted patterns: weeks of counts, and raw taps."""
