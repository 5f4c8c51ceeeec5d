"""A deterministic simulator of the production state machines. See docs/simulator.md."""
