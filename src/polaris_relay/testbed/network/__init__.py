"""Link emulators for the local cluster: `netns` (packet level) and `proxy` (no privileges)."""
