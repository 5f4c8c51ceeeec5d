"""The subscriber-facing HTTP service."""
