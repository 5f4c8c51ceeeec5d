"""Thousands of subscribers on real TLS connections, in several processes, with every delivery checked.

Scenarios and benchmarks use SubscriberLoad. On a machine of its own, run this package with `python -m`.
"""

from polaris_relay.testbed.subscriber_load.controller import SubscriberLoad, group_receive_times

__all__ = ["SubscriberLoad", "group_receive_times"]
