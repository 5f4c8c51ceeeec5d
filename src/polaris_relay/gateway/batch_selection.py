"""Which batches a stream, a standby connection or a search gets at all."""

from dataclasses import dataclass, field

from polaris_relay.config.cluster import ClusterConfig
from polaris_relay.gateway_api.instruments import InstrumentSelection, is_selected
from polaris_relay.model.manifest import Exposure
from polaris_relay.security.access import PUBLIC, Principal, Resource, is_visible


@dataclass(frozen=True, slots=True)
class BatchSelection:
    """Equal selections match the same batches, so it belongs in the key of everything that streams share."""

    instruments: InstrumentSelection = None
    principal: Principal = PUBLIC
    config: ClusterConfig = field(default=ClusterConfig({}, {}, {}), compare=False, repr=False)
    """The default has no programs, so it treats each as private."""

    def matches(self, exposure: Exposure) -> bool:
        return is_selected(exposure.instrument, self.instruments) and is_visible(
            self.config, self.principal, exposure, Resource.ALERTS
        )
