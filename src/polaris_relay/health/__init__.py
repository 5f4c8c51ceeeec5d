"""The health model that every display shows. It does no I/O: its inputs are the answers of the nodes."""
