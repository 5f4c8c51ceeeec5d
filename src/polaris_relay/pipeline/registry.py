"""Installed pipelines. The name of an entry point is a pipeline ID, so versions install side by side."""

from collections.abc import Mapping
from importlib.metadata import entry_points
from typing import TYPE_CHECKING, cast

from polaris_relay.model.errors import RetryableError
from polaris_relay.model.pipeline_tables import PipelineTable, parse_command_settings

if TYPE_CHECKING:
    from polaris_relay.plugin.interface import Pipeline

ENTRY_POINT_GROUP = "polaris_relay.pipelines"


def list_pipeline_ids(tables: Mapping[str, PipelineTable] = {}) -> list[str]:
    """Return the IDs of the installed plug-ins and of the commands in `tables`, without importing any."""
    command_ids = (name for name, table in tables.items() if parse_command_settings(name, table))
    return sorted(entry_points(group=ENTRY_POINT_GROUP).names.union(command_ids))


def load_pipeline(pipeline_id: str) -> "Pipeline":
    """Import a pipeline. Raises RetryableError if that fails, because the other site may still have it."""
    installed = entry_points(group=ENTRY_POINT_GROUP)
    if pipeline_id not in installed.names:
        raise RetryableError(
            f"pipeline {pipeline_id!r} is not installed: installed={sorted(installed.names)}"
        )
    try:
        return cast("Pipeline", installed[pipeline_id].load())
    except Exception as error:
        raise RetryableError(f"cannot import pipeline {pipeline_id!r}: {error!r}") from error
