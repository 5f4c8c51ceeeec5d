"""A relay's state machines: custody transfer, share reports and pipeline runs."""
