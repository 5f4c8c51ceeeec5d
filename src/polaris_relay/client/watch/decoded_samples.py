"""Reads pixel samples with astropy, from the tiles that `fits.pixel_samples` cannot decode."""

import contextlib
import math
from pathlib import Path

from polaris_relay.fits.header import Header
from polaris_relay.fits.pixel_samples import PixelSample, has_decodable_tiles, locate_sample, read_scaling

_MAX_TILE_PIXELS = 2**26


def _needs_astropy(header: Header) -> bool:
    """False also if the decoded pixels may differ from the original ones by an unknown amount."""
    if has_decodable_tiles(header):
        return False
    parameters = {
        header.get_text(f"ZNAME{number}"): header.get_number(f"ZVAL{number}") for number in range(1, 5)
    }
    # CFITSIO and astropy disagree on the offset of unsigned PLIO pixels.
    has_unknown_offset = header.get_text("ZCMPTYPE") == "PLIO_1" and header.get_number("BZERO")
    tile_pixels = math.prod(header.get_count(f"ZTILE{number}", 1) for number in range(1, 4))
    return not (parameters.get("SCALE") or has_unknown_offset) and tile_pixels <= _MAX_TILE_PIXELS


def decode_missing_samples(
    path: Path, images: list[tuple[PixelSample | None, Header]]
) -> list[PixelSample | None]:
    """Return the sample of each of `images`, the result of `iterate_pixel_samples` for `path`."""
    samples = [sample for sample, _ in images]
    tiled_indexes = [index for index, (_, header) in enumerate(images) if header.get_text("ZIMAGE") == "T"]
    # The client's package lacks astropy, and its decoders raise many types for corrupt tiles.
    with contextlib.suppress(Exception):
        if missing_indexes := {index for index in tiled_indexes if _needs_astropy(images[index][1])}:
            from astropy.io import fits

            with (
                fits.open(path, memmap=False, do_not_scale_image_data=True) as hdus,
                fits.open(path, memmap=False, disable_image_compression=True) as tables,
            ):
                pairs = [
                    pair for pair in zip(hdus, tables, strict=True) if isinstance(pair[0], fits.CompImageHDU)
                ]
                for index, (hdu, table) in zip(tiled_indexes, pairs, strict=True):
                    if index in missing_indexes:
                        axes = (header := images[index][1]).get_axes("ZNAXIS")
                        row, columns = locate_sample(axes)
                        row_indexes = [
                            row // math.prod(axes[1:axis]) % axes[axis]
                            for axis in range(len(axes) - 1, 0, -1)
                        ]
                        stored = hdu.section[*row_indexes, columns.start : columns.stop].tolist()
                        steps = table.data["ZSCALE"] if "ZSCALE" in table.columns.names else ()
                        step = float(max(steps, default=header.get_number("ZSCALE") or 0))
                        scale, zero = read_scaling(header)
                        samples[index] = PixelSample(tuple(value * scale + zero for value in stored), step)
    return samples
