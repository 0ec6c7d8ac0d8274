"""A row goes through `input`, `scatter` and `tiles`, may be `stored`, and ends in `blocks`."""
