"""The gain of an image: the number of electrons for each unit of its pixel values.

A doubtful value is None, because a pipeline can measure the gain but cannot detect a wrong one.
"""

import re

from polaris_relay.fits.header import CardError, Header
from polaris_relay.fits.keywords import KeywordMap
from polaris_relay.fits.time_cards import read_duration_s
from polaris_relay.pipeline.fits.zero_points import is_rate_unit

_KEYWORD_GROUPS = (
    ("EGAIN",),  # Beside EGAIN, a CMOS camera's GAIN is an amplifier setting.
    ("GAIN",),
    ("GAINA", "GAINB", "GAINC", "GAIND"),
    tuple(f"GAIN{number}" for number in range(1, 17)),
)
"""The first group with a card applies. A group of several has one card for each amplifier."""
_MIN_GAIN, _MAX_GAIN = 0.01, 50.0
"""Values outside this range are placeholders or amplifier settings."""
_MAX_AMPLIFIER_RATIO = 1.25
_ELECTRON_UNIT_PATTERN = re.compile(r"((photo-?)?electrons?|e-?)(?![a-z])", re.I)
_COUNT_UNIT_PATTERN = re.compile(r"((adu|dn|count|ct)s?\b|data (number|value)|$)", re.I)
_OTHER_GAIN_UNIT_PATTERN = re.compile(r"\b(adu|dn|count)s?\s*(/|per)\s*e|\b(db|iso|setting)\b", re.I)


def _read_detector_gain(header: Header) -> float | None:
    for group in filter(header.has_any_card, _KEYWORD_GROUPS):
        gains = {name: gain for name in group if (gain := header.get_checked_number(name)) is not None}
        if gains:
            lowest, highest = min(gains.values()), max(gains.values())
            is_plausible = lowest >= _MIN_GAIN and highest <= min(_MAX_GAIN, _MAX_AMPLIFIER_RATIO * lowest)
            has_other_unit = any(_OTHER_GAIN_UNIT_PATTERN.search(header.get_comment(name)) for name in gains)
            return sum(gains.values()) / len(gains) if is_plausible and not has_other_unit else None
    return None


def read_gain(header: Header, keywords: KeywordMap) -> float | None:
    """Return the gain, or None unless `header` determines it."""
    unit_name = header.get_text("BUNIT") or ""
    try:
        # A stack may be a sum or a mean, and its GAIN that of one frame or the effective one.
        if (header.get_checked_number("NCOMBINE") or 0) > 1:
            return None
        # An image that was converted to electrons usually keeps the detector's GAIN card.
        if _ELECTRON_UNIT_PATTERN.match(unit_name):
            return (read_duration_s(header, keywords) or None) if is_rate_unit(unit_name) else 1.0
        # With counts per second, GAIN may or may not include the exposure time.
        if _COUNT_UNIT_PATTERN.match(unit_name) and not is_rate_unit(unit_name):
            return _read_detector_gain(header)
    except CardError:
        pass
    return None
