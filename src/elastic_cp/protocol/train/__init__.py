"""Exchanges, steps and versions."""
