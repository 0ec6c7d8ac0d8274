"""The one comparison of observed counts, for the report, `changes`, `anomalies` and `track`."""
