"""A package, so that these tests have a cluster of their own."""
