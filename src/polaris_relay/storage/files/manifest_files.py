"""Manifests as checksummed files, from which relays and ledgers rebuild their catalogs."""

import re
from pathlib import Path

from polaris_relay.model.errors import CorruptDataError
from polaris_relay.model.manifest import Manifest, decode_manifest
from polaris_relay.model.records import encode_record
from polaris_relay.model.sequence import EMPTY_SEQUENCES, SequenceNumber, SequenceSet
from polaris_relay.runtime.durable import drop_cached_pages, quarantine_file, write_atomically
from polaris_relay.storage.files.layout import StoreLayout

_NAME_PATTERN = re.compile(r"([0-9a-f]{16})-([0-9]+)\.manifest")


def write_manifest(layout: StoreLayout, manifest: Manifest) -> None:
    write_atomically(layout.get_manifest_path(manifest.sequence), encode_record(manifest))


def _read_from_device(path: Path) -> bytes:
    with path.open("rb") as stream:
        drop_cached_pages(stream.fileno())
        return stream.read()


def has_identical_manifest(layout: StoreLayout, manifest: Manifest) -> bool:
    """Compare the stored bytes with those of `manifest`. Encoding is much cheaper than decoding."""
    path = layout.get_manifest_path(manifest.sequence)
    return path.exists() and _read_from_device(path) == encode_record(manifest)


def read_manifest(layout: StoreLayout, sequence: SequenceNumber) -> Manifest | None:
    """Read a manifest from the device. Returns None if it is absent, or corrupt and now quarantined."""
    path = layout.get_manifest_path(sequence)
    try:
        return decode_manifest(_read_from_device(path))
    except FileNotFoundError:
        return None
    except CorruptDataError:
        quarantine_file(path, layout.quarantine_directory)
        return None


def scan_manifests(layout: StoreLayout) -> SequenceSet:
    """List the stored manifests from their file names, one directory at a time."""
    sequences = EMPTY_SEQUENCES
    for directory in layout.manifest_directory.glob("*/"):
        matches = (_NAME_PATTERN.fullmatch(path.name) for path in directory.iterdir())
        sequences |= SequenceSet.from_numbers(
            SequenceNumber(int(match[1], 16), int(match[2])) for match in matches if match
        )
    return sequences
