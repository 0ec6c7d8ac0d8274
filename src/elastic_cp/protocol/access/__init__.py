"""What clients do to a cluster: submit, upload, watch and export."""
