"""The stores of the ledger, and the life of etcd's members."""
