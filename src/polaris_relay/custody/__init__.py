"""Sans-I/O state machines that move files between sites and track where they are."""
