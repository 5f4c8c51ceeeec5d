"""The public Python interface: clients for cameras, subscribers and operators, with their values and errors.

Each name is imported on first use, so that no command imports the libraries of another client.
"""

import importlib
from typing import TYPE_CHECKING

if TYPE_CHECKING:
    from polaris_relay.client.camera.submission_handle import SubmissionHandle as SubmissionHandle
    from polaris_relay.client.camera.submission_handle import SubmissionStatus as SubmissionStatus
    from polaris_relay.client.ingest import AsyncIngestClient as AsyncIngestClient
    from polaris_relay.client.ingest import IngestClient as IngestClient
    from polaris_relay.client.operations.arrivals import ArrivalFeed as ArrivalFeed
    from polaris_relay.client.operations.arrivals import AsyncArrivalFeed as AsyncArrivalFeed
    from polaris_relay.client.operator import AsyncOperatorClient as AsyncOperatorClient
    from polaris_relay.client.selections.sky_selections import read_region as read_region
    from polaris_relay.client.selections.sky_selections import read_watchlist as read_watchlist
    from polaris_relay.client.subscriber import AsyncSubscriber as AsyncSubscriber
    from polaris_relay.client.subscriber import IncompleteListingError as IncompleteListingError
    from polaris_relay.client.subscriber import Subscriber as Subscriber
    from polaris_relay.client.subscription.alert_batch import AlertBatch as AlertBatch
    from polaris_relay.client.subscription.light_curves import plot_light_curve as plot_light_curve
    from polaris_relay.config.file import load_config as load_config
    from polaris_relay.gateway_api.image_selection import ImageSelection as ImageSelection
    from polaris_relay.model.alerts import ALERT_SCHEMA as ALERT_SCHEMA
    from polaris_relay.model.alerts import Alert as Alert
    from polaris_relay.model.alerts import Packet as Packet
    from polaris_relay.model.api import Declaration as Declaration
    from polaris_relay.model.api import DeclaredFile as DeclaredFile
    from polaris_relay.model.api import Milestone as Milestone
    from polaris_relay.model.errors import AuthenticationError as AuthenticationError
    from polaris_relay.model.errors import ConflictError as ConflictError
    from polaris_relay.model.errors import InvalidInputError as InvalidInputError
    from polaris_relay.model.errors import NotFoundError as NotFoundError
    from polaris_relay.model.errors import PolarisError as PolarisError
    from polaris_relay.model.errors import RetryableError as RetryableError
    from polaris_relay.model.errors import UploadRequiredError as UploadRequiredError
    from polaris_relay.model.identifiers import ObjectKey as ObjectKey
    from polaris_relay.model.identifiers import ObjectKind as ObjectKind
    from polaris_relay.model.manifest import Exposure as Exposure

_NAMES_BY_MODULE = {
    "client.subscription.alert_batch": ("AlertBatch",),
    "client.operations.arrivals": ("ArrivalFeed", "AsyncArrivalFeed"),
    "client.ingest": ("AsyncIngestClient", "IngestClient"),
    "client.subscription.light_curves": ("plot_light_curve",),
    "client.operator": ("AsyncOperatorClient",),
    "client.selections.sky_selections": ("read_region", "read_watchlist"),
    "client.camera.submission_handle": ("SubmissionHandle", "SubmissionStatus"),
    "client.subscriber": ("AsyncSubscriber", "IncompleteListingError", "Subscriber"),
    "model.alerts": ("ALERT_SCHEMA", "Alert", "Packet"),
    "model.api": ("Declaration", "DeclaredFile", "Milestone"),
    "config.file": ("load_config",),
    "model.errors": (
        "AuthenticationError",
        "ConflictError",
        "InvalidInputError",
        "NotFoundError",
        "PolarisError",
        "RetryableError",
        "UploadRequiredError",
    ),
    "model.identifiers": ("ObjectKey", "ObjectKind"),
    "gateway_api.image_selection": ("ImageSelection",),
    "model.manifest": ("Exposure",),
}


def __getattr__(name: str) -> object:
    for module, names in _NAMES_BY_MODULE.items():
        if name in names:
            return getattr(importlib.import_module(f"polaris_relay.{module}"), name)
    raise AttributeError(f"module {__name__!r} has no attribute {name!r}")


def __dir__() -> list[str]:
    return [name for names in _NAMES_BY_MODULE.values() for name in names]
