"""Local steps for every loss but Poisson, which has a faster kernel of its own."""
