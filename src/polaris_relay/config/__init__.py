"""The cluster configuration and its TOML form."""
