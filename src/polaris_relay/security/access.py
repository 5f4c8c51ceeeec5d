"""Decides who may see an image's alerts and pixels. Every route that discloses either calls `is_visible`.

Invariants:
- An object without a program is public, and a principal sees every object of its own programs.
- A program that this node's configuration lacks is private without an end. Only alerts that the summit has
  recorded as public are exempt, because a stream that skipped them would never send them.
- The stricter of the recorded terms and this node's table applies, so an outdated configuration discloses
  nothing. Only a table with a higher `revision` replaces the recorded terms.
- The visibility of alerts does not depend on the time, so a cursor never skips a batch that it may get later.
- An embargo ends by the confirmed time (`model.site_clocks`), and never by this node's clock alone.
"""

import enum
import math
import time
from collections.abc import Iterable

import msgspec

from polaris_relay.config.cluster import ClusterConfig
from polaris_relay.model.manifest import Exposure
from polaris_relay.model.programs import MAX_EMBARGO_HOURS
from polaris_relay.model.times import format_time


class Resource(enum.Enum):
    ALERTS = enum.auto()
    """The batch, and the image's ID, labels, coverage and counts. An invisible image must appear absent."""
    PIXELS = enum.auto()
    """Files, their names, digests and locations, and cutouts."""


class Principal(msgspec.Struct, frozen=True, cache_hash=True):
    """The rights of a token or a certificate. Equal principals see the same objects."""

    programs: frozenset[str] = frozenset()
    is_unrestricted: bool = False


PUBLIC = Principal()
UNRESTRICTED = Principal(is_unrestricted=True)
EMPTY_CONFIG = ClusterConfig({}, {}, {})
"""Without tables, only the recorded terms decide, so every node gives the same answer."""


def is_visible(
    config: ClusterConfig,
    principal: Principal,
    exposure: Exposure,
    resource: Resource,
    confirmed_time: float = -math.inf,
) -> bool:
    """Return whether `principal` may see `resource` of the image or reference with `exposure`.

    Without `confirmed_time`, no embargo has ended.
    """
    if exposure.program is None or principal.is_unrestricted or exposure.program in principal.programs:
        return True
    return confirmed_time >= _compute_release_time(config, exposure, resource)


def is_reference_visible(
    config: ClusterConfig, principal: Principal, image: Exposure, reference: Exposure | None
) -> bool:
    """Return whether `principal`, who sees the alerts of `image`, may learn which reference it has."""
    if reference is None or reference.program == image.program:
        return True
    return is_visible(config, principal, reference, Resource.ALERTS)


def get_edge_principal(config: ClusterConfig, site: str) -> Principal:
    """Return the rights of the nodes of `site`. Only an edge site is restricted."""
    edge_site = config.edge_sites.get(site)
    return UNRESTRICTED if edge_site is None else Principal(frozenset(edge_site.programs))


def is_batch_withheld(config: ClusterConfig, site: str, exposure: Exposure) -> bool:
    """Return whether `site` gets no batch with `exposure`. Cursors count on those recorded as public."""
    principal = get_edge_principal(config, site)
    return not any(is_visible(item, principal, exposure, Resource.ALERTS) for item in (config, EMPTY_CONFIG))


def list_unserved_programs(config: ClusterConfig, site: str, principal: Principal) -> list[str]:
    """Return the programs of `principal` whose alerts or pixels the gateways of `site` may lack."""
    if (edge_site := config.edge_sites.get(site)) is None:
        return []
    names = set(config.programs if principal.is_unrestricted else principal.programs)
    exposures = (
        Exposure(
            0.0,
            program=name,
            program_terms=table.create_terms(0.0) if (table := config.programs.get(name)) else None,
        )
        for name in sorted(names.difference(edge_site.programs))
    )
    return [
        item.program or ""
        for item in exposures
        if not all(is_visible(config, PUBLIC, item, kind) for kind in Resource)
    ]


def find_withheld_program(
    config: ClusterConfig, principal: Principal, withheld_terms: Iterable[Exposure]
) -> str | None:
    """Return a program of `withheld_terms` whose alerts `principal` may see, so an edge cannot serve it."""
    visible = (item for item in withheld_terms if is_visible(config, principal, item, Resource.ALERTS))
    return min((item.program or "" for item in visible), default=None)


def extract_terms(exposure: Exposure) -> Exposure:
    """Return the part of `exposure` that its epoch's images share. It decides the visibility of ALERTS."""
    terms = exposure.program_terms and msgspec.structs.replace(exposure.program_terms, start_time=0.0)
    return Exposure(0.0, program=exposure.program, program_terms=terms)


def may_become_visible(config: ClusterConfig, exposure: Exposure) -> bool:
    """Return whether the embargo on PIXELS has an end."""
    return _compute_release_time(config, exposure, Resource.PIXELS) < math.inf


def describe_embargo(config: ClusterConfig, exposure: Exposure) -> str:
    """Explain why PIXELS is not visible. Only for a principal to whom ALERTS is visible."""
    release_time = _compute_release_time(config, exposure, Resource.PIXELS)
    end = f"until {format_time(release_time)}" if math.isfinite(release_time) else "without an end"
    if release_time <= time.time():
        end += ", which this node's clock has passed, but the clocks of the other sites do not confirm that"
    return f"the pixels of program {exposure.program!r} are under embargo {end}"


def _compute_release_time(config: ClusterConfig, exposure: Exposure, resource: Resource) -> float:
    """Return the Unix time from which `resource` is public. It may be infinite, in either direction."""
    table, recorded = config.programs.get(exposure.program or ""), exposure.program_terms
    if recorded is None:
        return math.inf
    if table is None:
        return -math.inf if resource is Resource.ALERTS and recorded.private_alerts is False else math.inf
    applicable = [table.create_terms(recorded.start_time)]
    if table.revision <= recorded.revision:
        applicable.append(recorded)
    if resource is Resource.ALERTS:
        return math.inf if any(terms.private_alerts for terms in applicable) else -math.inf
    embargo_hours = max(terms.embargo_hours for terms in applicable)
    if embargo_hours >= MAX_EMBARGO_HOURS:
        return math.inf
    # Without an embargo, a clock that is behind the summit's must not withhold the pixels.
    return recorded.start_time + embargo_hours * 3600 if embargo_hours else -math.inf
