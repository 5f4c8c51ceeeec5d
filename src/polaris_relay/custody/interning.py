"""Interning of the values that the queued files and the manifests of a backlog have in common.

Each decoded message has its own copy of every key and name. Python keeps an arena while one object in it is
live, so most of the memory that a backlog's objects took stays resident (journal/memory-growth.md).
"""

import functools
from collections.abc import Hashable
from typing import TypeVar, cast

from msgspec.structs import replace

from polaris_relay.model.custody_messages import Forwarding
from polaris_relay.model.identifiers import FileKey
from polaris_relay.model.manifest import DetectorTask, FileEntry, Manifest

_MAX_INTERNED_VALUES = 1024
"""A file name, a detector name and a reference file for each detector, and two values for each image."""

T = TypeVar("T", bound=Hashable)


@functools.lru_cache(_MAX_INTERNED_VALUES)
def _get_first_instance(value: Hashable) -> Hashable:
    return value


def _intern_value(value: T) -> T:
    return cast(T, _get_first_instance(value))


def intern_file_key(file: FileKey) -> FileKey:
    return replace(file, object_key=_intern_value(file.object_key), name=_intern_value(file.name))


def intern_task(task: DetectorTask, science: FileKey | None = None) -> DetectorTask:
    """`science` is an interned copy of `task.science`, if the caller has one."""
    return replace(
        task,
        science=science or intern_file_key(task.science),
        reference=_intern_value(task.reference),
        detector=_intern_value(task.detector),
        pipeline_id=_intern_value(task.pipeline_id),
        exposure=_intern_value(task.exposure),
    )


def intern_forwarding(forwarding: Forwarding, file: FileKey) -> Forwarding:
    """Return a value equal to `forwarding`, whose task references `file` instead of a copy of it."""
    if (task := forwarding.task) is None or task.science != file:
        return forwarding
    return replace(forwarding, task=intern_task(task, file))


def intern_manifest(manifest: Manifest) -> Manifest:
    """Return a value equal to `manifest`, which shares its names and reference files with other images."""
    entries = tuple(
        FileEntry(
            intern_file_key(entry.file),
            entry.placement_index,
            _intern_value(entry.detector),
            _intern_value(entry.reference),
        )
        for entry in manifest.entries
    )
    return replace(manifest, entries=entries)
