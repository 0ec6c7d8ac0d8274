"""The Python interface: jobs, results and reports."""
