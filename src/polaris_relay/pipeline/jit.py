"""Compiled loops for plug-ins. See docs/pipelines.md."""

from polaris_relay.plugin.jit import compile_loop

__all__ = ["compile_loop"]
