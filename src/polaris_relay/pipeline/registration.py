"""Registration for plug-ins. See docs/pipelines.md."""

from polaris_relay.pipeline.builtin import register_reference

__all__ = ["register_reference"]
