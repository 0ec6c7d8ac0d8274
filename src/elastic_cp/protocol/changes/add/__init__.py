"""An add's own part: which files are new, in what order they count, and the shuffle of their rows."""
