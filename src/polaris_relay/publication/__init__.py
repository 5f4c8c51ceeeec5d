"""Sans-I/O state machines that assemble, commit and replicate one batch per image."""
