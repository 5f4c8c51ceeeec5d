"""Chooses the link emulator that a machine can run."""

from polaris_relay.testbed.network.emulator import EmulatorError, NetworkEmulator, NetworkName
from polaris_relay.testbed.network.netns import NetnsEmulator, check_netns_support
from polaris_relay.testbed.network.proxy import PROXY_LIMITATIONS, ProxyEmulator


async def select_emulator(requested: NetworkName | None) -> tuple[type[NetworkEmulator], str | None]:
    """Return the emulator class and a notice for the user. None requests `netns` if it is available."""
    if requested == "proxy":
        return ProxyEmulator, PROXY_LIMITATIONS
    try:
        await check_netns_support()
    except (EmulatorError, OSError) as error:
        if requested == "netns":
            raise EmulatorError(f"the netns emulator is unavailable: {error}") from error
        return ProxyEmulator, f"The netns emulator is unavailable ({error}). {PROXY_LIMITATIONS}"
    return NetnsEmulator, None
