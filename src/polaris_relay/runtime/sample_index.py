"""An SQLite R*Tree of pixel samples, which a watcher's journal and a ledger's catalog both have."""

from collections.abc import Iterable

from polaris_relay.model.pixel_sample import PixelSample, decode_sample, encode_sample

_DIMENSION_COUNT = 5
"""The limit of an R*Tree. Each dimension has the bounds of one pixel, or the last one a span of time."""
_BOUNDS = ", ".join(f"low{index}, high{index}" for index in range(_DIMENSION_COUNT))
_OVERLAP = " AND ".join(f"high{index} >= ? AND low{index} <= ?" for index in range(_DIMENSION_COUNT))
_QUERY = (
    "SELECT CAST(sample AS BLOB), image_id, instrument FROM pixel_samples WHERE id IN "
    f"(SELECT id FROM pixel_samples WHERE {_OVERLAP} {{}})"
)
NEWEST_SAMPLES_QUERY = _QUERY.format("ORDER BY id DESC LIMIT 1024")
ANY_SAMPLES_QUERY = _QUERY.format("LIMIT 4096")
"""It stops at its limit, so an event loop can run it. Both return overlapping SampleRows, oldest first."""
SAMPLE_TABLE_STATEMENT = (
    f"CREATE VIRTUAL TABLE pixel_samples USING rtree (id, {_BOUNDS}, +sample, +image_id, +instrument)"
)
SAMPLE_INSERT_STATEMENT = f"INSERT INTO pixel_samples SELECT NULL{', ?' * (2 * _DIMENSION_COUNT + 3)}"

SampleRow = tuple[bytes, str, str | None]
"""The encoded sample, the ID of its image, and its instrument."""


def list_sample_bounds(sample: PixelSample, time_span: tuple[float, float] | tuple[()] = ()) -> list[float]:
    """Return the parameters of a query. With a SampleRow, they are those of SAMPLE_INSERT_STATEMENT."""
    return [*sample.list_bounds(_DIMENSION_COUNT - bool(time_span)), *time_span]


def find_first_image(
    rows: Iterable[SampleRow], sample: PixelSample, image_id: str, instrument: str | None = None
) -> str:
    """Return the first image of `rows` with the pixels of `sample`, or else `image_id`, which has it."""
    own_row = encode_sample(sample), image_id
    for data, other_id, other_instrument in rows:
        if (data, other_id) == own_row or (
            (other := decode_sample(data))
            and sample.is_other_encoding(other, is_other_instrument=instrument != other_instrument)
        ):
            return other_id
    return image_id
