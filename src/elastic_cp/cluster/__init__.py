"""The node process: sockets, disks, ledgers and launchers behind the protocol's ports."""
