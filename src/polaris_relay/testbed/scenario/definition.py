"""The scenario file format. docs/scenarios.md describes each key."""

from pathlib import Path
from typing import Annotated, Literal

import msgspec

from polaris_relay.config.cluster import ClusterConfig, PositiveFloat, PositiveInt
from polaris_relay.config.toml_tables import load_toml, suggest_choice
from polaris_relay.model.api import Stage
from polaris_relay.model.errors import ConfigError
from polaris_relay.model.identifiers import NodeRole
from polaris_relay.testbed.network.conditions import LinkChange, Mtu

BUILTIN_DIRECTORY = Path(__file__).with_name("builtin")

Count = Annotated[int, msgspec.Meta(ge=0)]
Seconds = Annotated[float, msgspec.Meta(ge=0, le=1e9)]


class _Table(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    pass


class ClusterTable(_Table, frozen=True):
    profile: Literal["standin", "full", "tiny"] = "standin"
    relays_per_site: PositiveInt = 2
    ledgers_per_site: Literal[1, 3] = 1
    gateways_per_site: PositiveInt = 1
    rate_scale: PositiveFloat = 1.0
    mtu: Mtu = 1500
    settings: dict[str, bool | int | float | str] = {}


class FrameTable(_Table, frozen=True):
    alert_count: Count | None = None
    crowded_detector_count: PositiveInt | None = None
    side_pixels: Annotated[int, msgspec.Meta(ge=100, le=10_000)] | None = None
    """Defaults to the profile's. The frames of each size have their own field and reference."""
    is_calibration: bool = False
    """A calibration frame has no changes, and is archived without being processed."""


class BurstTable(_Table, frozen=True):
    start_index: Count
    exposure_count: PositiveInt
    cadence_s: Seconds


class CameraTable(_Table, frozen=True):
    """`instrument_count` instruments that read out in turn."""

    exposure_count: PositiveInt
    """Of all instruments together."""
    cadence_s: Seconds = 35.0
    """Of one instrument."""
    start_s: Seconds = 0.0
    seed: Count = 0
    frames: Annotated[tuple[FrameTable, ...], msgspec.Meta(min_length=1)] = (FrameTable(), FrameTable())
    """Generated before the run, and used in rotation under new image IDs."""
    burst: BurstTable | None = None
    """Those of the exposures that the table's next one follows after `burst.cadence_s`."""
    name: Annotated[str, msgspec.Meta(pattern="^[a-z]+$")] | None = None
    """None states no instrument."""
    instrument_count: PositiveInt = 1
    deadline_s: PositiveFloat | None = None
    weight: PositiveFloat | None = None
    detector_count: PositiveInt | None = None
    has_sidecars: bool = False
    process_count: PositiveInt = 1
    announcement_lead_s: PositiveFloat | None = None
    """The field of each exposure is announced this long before its readout, or at the start of the run.

    That saves the workers about a quarter of their time after the readout. It is off because not every camera
    can announce; set it to model one that does. See journal/decisions/worker-cost.md.
    """

    def __post_init__(self) -> None:
        if self.name is None and (self.deadline_s or self.weight or self.instrument_count > 1):
            raise ValueError("deadline_s, weight and instrument_count need a name")

    def get_instrument_name(self, index: int) -> str | None:
        return self.name if self.instrument_count == 1 else f"{self.name}-{index:04d}"

    def compute_readout_s(self, index: int) -> float:
        interval_s = self.cadence_s / self.instrument_count
        readout_s = self.start_s + index * interval_s
        if burst := self.burst:
            burst_count = min(max(index - burst.start_index, 0), burst.exposure_count)
            readout_s += burst_count * (burst.cadence_s - interval_s)
        return readout_s


class SubscriberTable(_Table, frozen=True):
    kind: Literal["library", "sse"] = "library"
    site: str = "main"
    """A library subscriber starts at this site and may move. An SSE subscriber stays."""
    count: PositiveInt = 1
    filter: str | None = None


class LoadTable(_Table, frozen=True):
    subscriber_count: Count = 0
    process_count: PositiveInt = 8


class StageTrigger(_Table, frozen=True):
    image_index: Count
    site: str
    stage: Stage


class Fault(_Table, frozen=True):
    at_s: Seconds = 0.0
    """Delay from the start of the run or, with `after`, from that stage."""
    after: StageTrigger | None = None
    duration_s: PositiveFloat | None = None
    """None leaves the fault in effect."""
    links: tuple[str, ...] = ()
    change: LinkChange = LinkChange(state="blackhole")
    nodes: tuple[str, ...] = ()
    action: Literal["kill", "pause"] = "kill"

    def __post_init__(self) -> None:
        if bool(self.links) == bool(self.nodes):
            raise ValueError("a fault needs either links or nodes")

    def __str__(self) -> str:
        if self.nodes:
            return f"{self.action} {', '.join(self.nodes)}"
        values = " ".join(f"{name}={value}" for name, value in msgspec.to_builtins(self.change).items())
        return f"{', '.join(self.links)}: {values}"


class Bounds(_Table, frozen=True):
    min: float = float("-inf")
    max: float = float("inf")


class Scenario(_Table, frozen=True):
    camera: CameraTable
    description: str = ""
    cluster: ClusterTable = ClusterTable()
    subscribers: Annotated[tuple[SubscriberTable, ...], msgspec.Meta(min_length=1)] = (
        SubscriberTable("library", "main"),
        SubscriberTable("sse", "main"),
        SubscriberTable("sse", "base"),
    )
    load: LoadTable = LoadTable()
    faults: tuple[Fault, ...] = ()
    expect: dict[str, Bounds] = {}
    """Bounds on the report's metrics, by name."""
    drain_timeout_s: PositiveFloat = 180.0
    """Time allowed, after the last exposure and fault, for every batch and copy to arrive."""
    arrays: tuple[CameraTable, ...] = ()
    """Further instruments on the same path. The report summarizes their images."""
    format_version: Literal[1] = 1

    @property
    def cameras(self) -> tuple[CameraTable, ...]:
        return (self.camera, *self.arrays)


def list_builtin_names() -> list[str]:
    return sorted(path.stem for path in BUILTIN_DIRECTORY.glob("*.toml"))


def load_scenario(name_or_path: str) -> Scenario:
    names = list_builtin_names()
    path = BUILTIN_DIRECTORY / f"{name_or_path}.toml" if name_or_path in names else Path(name_or_path)
    if not path.exists():
        raise ConfigError(
            f"no scenario or file named {name_or_path!r}; {suggest_choice(name_or_path, names)}"
        )
    return load_toml(path, Scenario)


def check_choice(key: str, value: str, choices: list[str]) -> None:
    if value not in choices:
        raise ConfigError(f"{key}: unknown name {value!r}; {suggest_choice(value, choices)}")


def check_names(scenario: Scenario, config: ClusterConfig) -> None:
    """Raise ConfigError if `scenario` names a link, node, site or image that the run will not have."""
    names = [None, "image", scenario.camera.name]
    for index, table in enumerate(scenario.arrays):
        if table.name in names:
            raise ConfigError(f"arrays[{index}].name: each array needs its own name, other than 'image'")
        names.append(table.name)
    gateway_sites = [site for site in config.sites if config.list_nodes(site, NodeRole.GATEWAY)]
    for index, subscriber in enumerate(scenario.subscribers):
        check_choice(f"subscribers[{index}].site", subscriber.site, gateway_sites)
    for index, fault in enumerate(scenario.faults):
        for link in fault.links:
            check_choice(f"faults[{index}].links", link, list(config.links))
        for target in fault.nodes:
            check_choice(f"faults[{index}].nodes", target, [*config.sites, *config.nodes])
        if fault.after is None:
            continue
        check_choice(f"faults[{index}].after.site", fault.after.site, list(config.sites))
        if fault.after.image_index >= scenario.camera.exposure_count:
            raise ConfigError(
                f"faults[{index}].after.image_index: {fault.after.image_index} must be less than "
                f"camera.exposure_count={scenario.camera.exposure_count}"
            )
