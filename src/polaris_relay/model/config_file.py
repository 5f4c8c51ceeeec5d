"""The import path of `load_config` in the manual of release 0.4."""

from polaris_relay.config.file import load_config as load_config
