"""The blocking, thread-safe implementation of a relay's file store."""
