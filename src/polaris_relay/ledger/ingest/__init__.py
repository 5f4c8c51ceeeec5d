"""The summit's handling of a new object, from its declaration to its sealed manifest."""
