"""The messages between nodes, and the rules that several roles apply to them."""
