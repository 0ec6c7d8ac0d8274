"""Each row counts once: by its key, or else the input is refused where whole rows repeat."""
