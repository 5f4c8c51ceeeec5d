"""The data model that every other package shares. It performs no I/O."""
