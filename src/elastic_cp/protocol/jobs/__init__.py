"""The leader, and its coordinator for each job."""
