"""What nodes say to each other and why. All input and output goes through `ports`."""
