"""Local cluster, link emulators, synthetic sky, scenarios, simulator and promise checker."""
