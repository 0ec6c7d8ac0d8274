"""What the coordinator decides during training: the plans, the steps and the end."""
