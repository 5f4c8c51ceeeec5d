"""The import path of the custody messages in the manual of release 0.4."""

from polaris_relay.protocol.custody_messages import *  # noqa: F403
