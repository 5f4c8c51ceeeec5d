"""Entry point for ``python -m polaris_relay``."""

from polaris_relay.cli.main import main

if __name__ == "__main__":
    main()
