"""Chooses the link emulator that a machine can run."""

from polaris_relay.runtime.host import get_core_count
from polaris_relay.testbed.network.emulator import EmulatorError, NetworkEmulator, NetworkName
from polaris_relay.testbed.network.netns import NetnsEmulator, check_netns_support
from polaris_relay.testbed.network.proxy import PROXY_LIMITATIONS, ProxyEmulator

_MIN_NETNS_CORE_COUNT = 4
"""With fewer cores, packet forwarding starves the nodes. See journal/decisions/first-start.md."""


async def select_emulator(requested: NetworkName | None) -> tuple[type[NetworkEmulator], str | None]:
    """Return the emulator class and a notice for the user. None requests `netns` if it can run here."""
    if requested == "proxy":
        return ProxyEmulator, PROXY_LIMITATIONS
    try:
        await check_netns_support()
    except (EmulatorError, OSError) as error:
        if requested == "netns":
            raise EmulatorError(f"the netns emulator is unavailable: {error}") from error
        return ProxyEmulator, f"The netns emulator is unavailable ({error}). {PROXY_LIMITATIONS}"
    if requested is None and (core_count := get_core_count()) < _MIN_NETNS_CORE_COUNT:
        reason = f"The netns emulator needs {_MIN_NETNS_CORE_COUNT} cores ({core_count=})."
        return ProxyEmulator, f"{reason} {PROXY_LIMITATIONS}"
    return NetnsEmulator, None
