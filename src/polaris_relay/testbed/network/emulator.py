"""The interface of the link emulators, and the control protocol that they share.

Each link is carried by a child process, so that a busy event loop in the caller cannot delay traffic. The
process reads one command per line from its standard input, and exits at end of input:

    set DIRECTION STATE RATE_MBPS DELAY_MS LOSS_PERCENT QUEUE_MS REORDER_PERCENT
    get DIRECTION

DIRECTION is 0 (forward) or 1 (reverse). The reply is one line with the fields of LinkCounters.
"""

import abc
import asyncio
import contextlib
from collections.abc import Sequence
from typing import ClassVar, Literal

from polaris_relay.config.cluster import ClusterConfig
from polaris_relay.model.errors import InvalidInputError, PolarisError
from polaris_relay.testbed.network.addresses import AddressBlock
from polaris_relay.testbed.network.conditions import (
    DIRECTIONS,
    Direction,
    LinkChange,
    LinkConditions,
    LinkCounters,
)

NetworkName = Literal["netns", "proxy"]


class EmulatorError(PolarisError):
    """A link emulator could not be set up, or its process ended."""


class LinkProcess:
    """The child process that carries one link."""

    def __init__(self, link_name: str, process: asyncio.subprocess.Process) -> None:
        assert process.stdin is not None and process.stdout is not None
        self._link_name = link_name
        self._process = process
        self._commands = process.stdin
        self._replies = process.stdout
        self._lock = asyncio.Lock()

    async def wait_until_ready(self) -> None:
        await self.get_counters("forward")

    async def set_conditions(self, direction: Direction, conditions: LinkConditions) -> None:
        await asyncio.shield(
            self._run_command(
                f"set {DIRECTIONS.index(direction)} {conditions.state} {conditions.rate_mbps} "
                f"{conditions.rtt_ms / 2} {conditions.loss_percent} {conditions.queue_ms} "
                f"{conditions.reorder_percent}"
            )
        )

    async def get_counters(self, direction: Direction) -> LinkCounters:
        return await asyncio.shield(self._run_command(f"get {DIRECTIONS.index(direction)}"))

    async def close(self) -> None:
        with contextlib.suppress(ProcessLookupError):
            self._process.kill()
        await self._process.wait()

    async def _run_command(self, command: str) -> LinkCounters:
        """Callers shield this coroutine: a cancelled exchange would leave its reply for the next command."""
        async with self._lock:
            self._commands.write(f"{command}\n".encode())
            reply = await self._replies.readline()
        if not reply:
            exit_status = await self._process.wait()
            raise EmulatorError(f"link emulator ended: link={self._link_name} exit_status={exit_status}")
        return LinkCounters(*map(int, reply.split()))


class NetworkEmulator(abc.ABC):
    """Joins the sites of one local cluster with links whose conditions can change at any time."""

    name: ClassVar[NetworkName]

    def __init__(self, config: ClusterConfig, addresses: AddressBlock) -> None:
        self._addresses = addresses
        self._links: dict[str, LinkProcess] = {}
        self._conditions: dict[tuple[str, Direction], LinkConditions] = {}
        self._change_lock = asyncio.Lock()
        self._exit_stack = contextlib.AsyncExitStack()
        self.config = self._assign_addresses(config)
        """The configuration whose addresses send all traffic between sites through this emulator."""

    async def start(self, conditions: dict[str, LinkConditions]) -> None:
        """Start every link with its `conditions`. The caller calls `close` even if this fails."""
        await self._create_sites()
        self._exit_stack.push_async_callback(self._close_links)
        for link_name in self.config.links:
            process = await asyncio.create_subprocess_exec(
                *self._get_link_command(link_name),
                stdin=asyncio.subprocess.PIPE,
                stdout=asyncio.subprocess.PIPE,
                start_new_session=True,
            )
            self._links[link_name] = LinkProcess(link_name, process)
        for link_name, link in self._links.items():
            await link.wait_until_ready()
            await self._configure_link(link_name)
            for direction in DIRECTIONS:
                await self._set_conditions(link_name, direction, conditions[link_name])

    async def close(self) -> None:
        await self._exit_stack.aclose()

    async def change_link(self, link_name: str, change: LinkChange) -> None:
        """Apply `change`. It is in effect when this returns."""
        async with self._change_lock:
            for direction in change.directions:
                conditions = change.apply_to(self.get_conditions(link_name, direction))
                await self._set_conditions(link_name, direction, conditions)
            if change.reset_connections:
                await self._reset_connections(link_name)

    def get_conditions(self, link_name: str, direction: Direction) -> LinkConditions:
        self._check_link_name(link_name)
        return self._conditions[link_name, direction]

    async def get_counters(self, link_name: str, direction: Direction) -> LinkCounters:
        self._check_link_name(link_name)
        return await self._links[link_name].get_counters(direction)

    @abc.abstractmethod
    def wrap_command(self, site: str, command: Sequence[str]) -> list[str]:
        """Return the command line that runs `command` in the network of `site`."""

    @abc.abstractmethod
    def _assign_addresses(self, config: ClusterConfig) -> ClusterConfig:
        """Return `config` with every node's hosts, ports and link addresses replaced."""

    @abc.abstractmethod
    async def _create_sites(self) -> None:
        """Create whatever must exist before the link processes start."""

    @abc.abstractmethod
    async def _reset_connections(self, link_name: str) -> None: ...

    @abc.abstractmethod
    def _get_link_command(self, link_name: str) -> list[str]:
        """Return the command line of the process that carries the link."""

    @abc.abstractmethod
    async def _configure_link(self, link_name: str) -> None:
        """Complete the setup of a link whose process is ready."""

    async def _close_links(self) -> None:
        await asyncio.gather(*(link.close() for link in self._links.values()))

    async def _set_conditions(self, link_name: str, direction: Direction, conditions: LinkConditions) -> None:
        await self._links[link_name].set_conditions(direction, conditions)
        self._conditions[link_name, direction] = conditions

    def _check_link_name(self, link_name: str) -> None:
        if link_name not in self.config.links:
            raise InvalidInputError(
                f"unknown link {link_name!r}: expected one of {', '.join(self.config.links)}"
            )
