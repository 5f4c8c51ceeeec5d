"""Process support without domain logic: background tasks, RPC, HTTP serving and host limits."""
