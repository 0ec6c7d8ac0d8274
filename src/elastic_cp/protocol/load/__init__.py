"""From a list of files to blocks in memory."""
