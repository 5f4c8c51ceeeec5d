"""Scenarios: scripted runs of a local cluster under faults, judged against promises P1 to P4."""
