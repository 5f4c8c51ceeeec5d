"""What a watched file says about the exposure that it belongs to, whatever its name and compression."""

import contextlib
import os
import re
from pathlib import Path

import msgspec
from blake3 import blake3

from polaris_relay.client.watch.decoded_samples import decode_missing_samples
from polaris_relay.fits.compression import is_compressed, open_decompressor
from polaris_relay.fits.files import FITS_SUFFIX_PATTERN, hash_image_data, read_fits_header
from polaris_relay.fits.header import CardError, Header
from polaris_relay.fits.keywords import COMMON_KEYWORDS, KeywordMap, list_detector_names, list_keywords
from polaris_relay.fits.pixel_samples import (
    RICE_CODECS,
    PixelSample,
    iterate_pixel_samples,
    read_pixel_sample,
)
from polaris_relay.fits.time_cards import read_duration_s, read_header_time_s
from polaris_relay.model.errors import InvalidInputError
from polaris_relay.model.identifiers import MAX_FILE_BYTES

_TIME_KEYWORD_PATTERN = re.compile(
    r"(DATE|MJD|JD|TIME|UTC?)[-_]?(OBS|BEG|AVG|MID)|OBS[-_]?(MJD|JD)|MJD|JD|UTC?|EXPSTART"
)
"""The cards of `time_cards`. Journals are indexed by that text, so the set cannot change."""
_READ_BYTES = 1024**2
MAX_TIME_ERROR_S = 0.5
"""Between two cards for one instant, such as a date and an MJD with five decimals."""


class HeaderIdentity(msgspec.Struct, frozen=True):
    time_cards: str
    """The unparsed values of common time cards, which are compared where `time_s` is None."""
    detector_names: tuple[str | None, ...]
    """The value of each keyword that can name the detector."""
    time_s: float | None = None
    """The exposure's time in the header's own scale. None without a time of day, and before release 0.6."""
    duration_s: float = 0.0
    """0 if it is unknown."""

    mapped_keywords: tuple[str, ...] = ()
    """The entries of the `[keywords]` table with which the header was read."""
    unmapped: "HeaderIdentity | None" = None
    """The identity without `mapped_keywords`, which is compared after a change of that table."""

    @property
    def time_key(self) -> str:
        return self.time_cards or str(self.time_s or "")

    @property
    def has_time_of_day(self) -> bool:
        return self.time_s is not None or bool(re.search(r"\d[:.]\d", self.time_cards))

    def has_similar_time(self, other: "HeaderIdentity") -> bool:
        if self.time_s is None or other.time_s is None:
            return False
        return abs(self.time_s - other.time_s) <= MAX_TIME_ERROR_S

    def has_same_time(self, other: "HeaderIdentity") -> bool:
        return any(
            first.time_cards == second.time_cards
            if None in (first.time_s, second.time_s)
            else first.time_s == second.time_s
            for first, second in self._list_comparable_pairs(other)
        )

    def has_same_detector(self, other: "HeaderIdentity") -> bool:
        pairs = self._list_comparable_pairs(other)
        return any(first.detector_names == second.detector_names for first, second in pairs)

    def _list_comparable_pairs(
        self, other: "HeaderIdentity"
    ) -> list[tuple["HeaderIdentity", "HeaderIdentity"]]:
        """Release 0.5 did not record `mapped_keywords`, so the first pair is always compared."""
        if self.mapped_keywords == other.mapped_keywords:
            return [(self, other)]
        return [(self, other), (self.unmapped or self, other.unmapped or other)]


class PixelIdentity(msgspec.Struct, frozen=True):
    digest: bytes
    """Digest of the image HDUs' data. A header edit or a compression of the whole file keeps it."""
    is_tile_compressed: bool
    content_key: bytes = b""
    """Equal for all copies of one file, under any name. Empty in a record of release 0.4.0."""
    sample: PixelSample | None = None
    is_lossy: bool = False
    """Whether a program that edits the header may also quantize the pixels again."""
    has_unstable_encoding: bool = False
    """Whether it has other tiles than Rice-coded rows, so that equal pixels can get another `digest`."""
    image_count: int = 0
    """0 in a record from before release 0.6."""
    further_samples: tuple[PixelSample | None, ...] = ()
    """Those of the images after the first."""
    further_sizes: tuple[int, ...] = ()
    """Their stored sizes in bytes."""

    @property
    def samples(self) -> list[PixelSample | None]:
        return [self.sample, *self.further_samples]

    def compare_samples(self, earlier: "PixelIdentity") -> list[bool | None]:
        """Return `PixelSample.matches` for each sampled image, or [False] if this file has more images."""
        if self.image_count > earlier.image_count > 0:
            return [False]
        samples = self.samples if self.image_count == earlier.image_count else [self.sample]
        pairs = zip(samples, earlier.samples, strict=False)
        return [own.matches(other) if own and other else None for own, other in pairs]

    def differs_only_by_rounding(self, other: "PixelIdentity") -> bool:
        pairs = zip(self.samples, other.samples, strict=False)
        return all(own.differs_only_by_rounding(sample) for own, sample in pairs if own and sample)

    def has_same_constant_images(self, other: "PixelIdentity") -> bool:
        """Whether the images after the first look like unchanged weight maps, and not like detectors."""
        samples = (*self.further_samples, *other.further_samples)
        are_sizes_comparable = self.is_tile_compressed == other.is_tile_compressed
        return all(len(set(sample.values)) == 1 for sample in samples if sample) and (
            self.further_sizes == other.further_sizes or not are_sizes_comparable
        )

    @property
    def has_noise(self) -> bool:
        """Whether the sample varies enough to distinguish exposures."""
        return bool(self.sample and self.sample.matches(self.sample))

    def has_same_content(self, other: "PixelIdentity") -> bool:
        return (self.digest, self.content_key) == (other.digest, other.content_key)


def read_header_identity(path: Path, keywords: KeywordMap) -> HeaderIdentity | None:
    """Return None unless `path` is a FITS file with a complete header."""
    header = read_fits_header(path)
    if header is None or not header.cards:
        return None
    identity = _identify_header(header, keywords)
    if mapped_keywords := (*list_keywords(keywords.time), *list_keywords(keywords.detector)):
        unmapped = _identify_header(header, COMMON_KEYWORDS)
        return msgspec.structs.replace(identity, mapped_keywords=mapped_keywords, unmapped=unmapped)
    return identity


def _identify_header(header: Header, keywords: KeywordMap) -> HeaderIdentity:
    present = header.cards.keys() | (header.parent.cards if header.parent else ())
    time_keywords = list_keywords(keywords.time) or sorted(filter(_TIME_KEYWORD_PATTERN.fullmatch, present))
    time_cards = " ".join(filter(None, map(header.get_text, time_keywords)))
    detector_names, duration_s = tuple(list_detector_names(header, keywords)), 0.0
    with contextlib.suppress(CardError):
        duration_s = read_duration_s(header, keywords)
    return HeaderIdentity(time_cards, detector_names, read_header_time_s(header, keywords), duration_s)


def read_pixel_identity(path: Path, *, needs_samples: bool = False) -> PixelIdentity:
    """With `needs_samples`, a slower decoder samples the tiles that are not Rice- or gzip-coded rows."""
    digest, other_digest, is_tile_compressed = hash_image_data(path)
    content_key = blake3(digest + other_digest + str(path.stat().st_size).encode()).digest(16)
    images = list(iterate_pixel_samples(path))
    samples = decode_missing_samples(path, images) if needs_samples else [sample for sample, _ in images]
    return PixelIdentity(
        *(digest, is_tile_compressed, content_key, next(iter(samples), None), read_pixel_sample(path)[1]),
        has_unstable_encoding=any(
            header.get_text("ZIMAGE") == "T" and not (sample and header.get_text("ZCMPTYPE") in RICE_CODECS)
            for sample, header in images
        ),
        image_count=len(images),
        further_samples=tuple(samples[1:]),
        further_sizes=tuple(header.data_bytes for _, header in images[1:]),
    )


def hash_decompressed_file(path: Path) -> bytes:
    """Return the digest that `path` had before gzip or bzip2 compressed it. Empty for any other file."""
    with path.open("rb") as file, contextlib.suppress(InvalidInputError):
        if is_compressed(file.peek()):
            with open_decompressor(file) as content:
                hasher = blake3()
                while (block := content.read(_READ_BYTES)) and content.tell() <= MAX_FILE_BYTES:
                    hasher.update(block)
                return hasher.digest()
    return b""


def get_stem_path(path: Path) -> bytes:
    """Return the part of a FITS file's path that a compression program keeps."""
    return os.fsencode(path.parent / FITS_SUFFIX_PATTERN.sub("", path.name))
