"""Calls from a relay's event loop to the process that runs its file store."""
