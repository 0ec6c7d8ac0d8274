"""The dashboard and its metrics."""
