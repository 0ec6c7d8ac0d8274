"""What the coordinator and the nodes share during one epoch of a job."""
