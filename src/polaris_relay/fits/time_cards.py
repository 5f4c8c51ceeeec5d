"""The middle of an exposure from its header (FITS standard 4.0, section 9).

The caller converts the time scales, because the client's package has no astropy.
"""

import contextlib
import datetime
import itertools
import re
from collections.abc import Callable, Sequence
from dataclasses import dataclass, replace
from typing import NamedTuple

from polaris_relay.fits.header import CardError, Header, parse_number
from polaris_relay.fits.keywords import (
    ExposurePhase,
    KeywordMap,
    TimeScale,
    describe_absent_keywords,
    list_keywords,
)
from polaris_relay.model.batch import TimeSource

SECONDS_PER_DAY = 86_400
UNIX_EPOCH_MJD = 40_587
_JD_OF_MJD_ZERO = 2_400_000.5
_DATE_OF_MJD_ZERO = datetime.date(1858, 11, 17)
_MIN_MJD, _MAX_MJD = 3_000, 125_000
"""The years 1867 and 2201. A value outside them is a placeholder or has another origin."""
_MAX_DURATION_S = 365 * SECONDS_PER_DAY
_MAX_DISAGREEMENT_S = 60
_MAX_UNCONFIRMED_INTERVAL_S = 3600
"""Between two instants of an exposure whose duration is unknown."""
_TAI_MINUS_GPS_S = 19

_SCALE_SYNONYMS = {
    **dict.fromkeys(("GMT", "UT", "UT1", "UTC APPROXIMATE"), "utc"),
    **dict.fromkeys(("TDT", "ET"), "tt"),
    "IAT": "tai",
}
_UNIT_SECONDS = {
    name: seconds
    for symbol, words, seconds in (
        ("ns", ("nsec", "nanosec", "nanosecond"), 1e-9),
        ("us", ("usec", "microsec", "microsecond"), 1e-6),
        ("ms", ("msec", "millisec", "millisecond"), 1e-3),
        ("cs", ("csec", "centisec", "centisecond"), 1e-2),
        ("s", ("sec", "second"), 1.0),
        ("ks", ("ksec", "kilosec", "kilosecond"), 1e3),
        ("min", ("min", "minute"), 60.0),
        ("h", ("hr", "hour"), 3600.0),
        ("d", ("day",), float(SECONDS_PER_DAY)),
    )
    for name in (symbol, *words, *(f"{word}s" for word in words))
}
_STANDARD_UNIT_PATTERN = re.compile(r"\[\s*(\w+)\s*\]")
"""At the start of a comment, this is the card's unit (section 4.3.2). Other text only makes it ambiguous."""
_UNIT_MENTION_PATTERN = re.compile(r"(?:\bin |[\[(] ?|\b(?!(?:[a-z]|us|min|second|hour|day)\b))([a-z]+)")
_START_PATTERN = re.compile(r"\b(start|beg|open)", re.IGNORECASE)
_OTHER_PHASE_PATTERN = re.compile(r"\b(mid(?!night)|cent(er|re|ral)\b|end\b|clos)", re.IGNORECASE)
_OTHER_CLOCK_PATTERN = re.compile(r"\b(local\b|heliocentric|barycentric)", re.IGNORECASE)
_SCALE_MENTION_PATTERN = re.compile(r"\b(UTC|TAI|TT|TDB|TCG|TCB)\b")
"""A comment that mentions GPS usually names the source of a UTC time."""
_DURATION_KEYWORDS = ("EXPTIME", "XPOSURE", "EXPOSURE", "EXP_TIME", "EXP-TIME", "TELAPSE")
_LOCAL_POSITIONS = ("TOP", "GEO", "LOC")


class _TimeCards(NamedTuple):
    """The cards that give one instant of an exposure, each group in order of precedence."""

    instants: Sequence[str]
    times_of_day: Sequence[str] = ()
    """Cards that complete a date without a time of day."""
    offset: str | None = None
    """The card that gives the instant relative to MJDREF."""
    is_configured: bool = False


_COMMON_CARDS = {
    ExposurePhase.MIDDLE: _TimeCards(("MJD-AVG", "DATE-AVG", "MJD-MID", "DATE-MID", "EXPMID")),
    ExposurePhase.START: _TimeCards(
        (
            *("MJD-BEG", "DATE-BEG", "MJD-OBS", "DATE-OBS", "MJD_OBS", "DATE_OBS", "MJDOBS", "DATEOBS"),
            *("EXPSTART", "MJD-STR", "OBSMJD", "OBSJD", "JD-OBS", "UTDATE", "UT-DATE", "MJD", "JD"),
        ),
        (
            *("TIME-BEG", "TIME-OBS", "TIME_OBS", "TIMEOBS", "UTSTART", "UT-START", "UT-STR", "UTC-OBS"),
            *("UT-OBS", "UT-TIME", "UTTIME", "UT", "UTC"),
        ),
        "TSTART",
    ),
    ExposurePhase.END: _TimeCards(
        ("MJD-END", "DATE-END", "DATE_END", "EXPEND"), ("TIME-END", "UTEND", "UT-END"), "TSTOP"
    ),
}
_DATE_PATTERN = re.compile(
    r"(?:(?P<year>\d{4})(?P<separator>[-/]?)(?P<month>\d\d)(?P=separator)(?P<day>\d\d)"
    r"|(?P<old_day>\d\d)/(?P<old_month>\d\d)/(?P<old_year>[5-9]\d))(?:(?:T|\s)\s*(?P<clock>.+))?",
    re.ASCII,
)
"""The form DD/MM/YY is valid only for the years 19YY. With YY below 50, it more likely means another."""
_CLOCK_PATTERN = re.compile(
    r"(?:(\d\d?):(\d\d?)(?::(\d\d?(?:[.,]\d*)?))?|(\d\d)(\d\d)(\d\d(?:\.\d*)?))"
    r"\s*(?:(?P<utc>Z|UTC?)|(?P<sign>[+-])(?P<hours>\d\d):?(?P<minutes>\d\d)?)?",
    re.ASCII,
)


@dataclass(frozen=True)
class ExposureTime:
    midpoint_mjd_tai: float
    source: TimeSource
    problem: str | None = None
    """Why the value is an estimate or may be inexact."""

    @property
    def is_from_header(self) -> bool:
        return self.source is TimeSource.HEADER


@dataclass(frozen=True)
class _Instant:
    mjd_tai: float
    keyword: str
    has_time_of_day: bool = True
    problem: str | None = None
    is_ambiguous: bool = False
    """Whether the card may give another phase of the exposure."""
    clock_keyword: str | None = None
    """The card that gave the time of day, if that is not `keyword`."""

    def list_keywords(self) -> list[str]:
        return list(filter(None, (self.keyword, self.clock_keyword)))


ConvertTime = Callable[[str | float, TimeScale], float]
"""Converts an ISO date or an MJD to an MJD in TAI. Raises ValueError for an invalid date."""


def _convert_without_scale(value: str | float, _scale: TimeScale) -> float:
    """The ConvertTime for comparing the times of one camera, which needs no table of leap seconds."""
    if not isinstance(value, str):
        return value
    minute, _, seconds = value.rpartition(":")
    interval = datetime.datetime.fromisoformat(minute) - datetime.datetime.combine(
        _DATE_OF_MJD_ZERO, datetime.time()
    )
    return (interval.total_seconds() + float(seconds)) / SECONDS_PER_DAY


def _read_scale(header: Header, keywords: KeywordMap) -> TimeScale | None:
    """Return the time scale of the configuration or of TIMESYS, or None without both."""
    # A realization in parentheses, as in TT(TAI), differs from its scale by microseconds.
    name = (header.get_text("TIMESYS") or "").upper().partition("(")[0].strip()
    if not name:
        return keywords.time_scale
    try:
        return keywords.time_scale or TimeScale(_SCALE_SYNONYMS.get(name, name.lower()))
    except ValueError:
        card = header.describe_card("TIMESYS")
        raise CardError(f"{card} is not a known time scale and keywords.time_scale is not set") from None


def _read_card_scale(header: Header, *keywords: str) -> TimeScale:
    """Return the time scale that one of the cards `keywords` has as its unit, as in [TAI], else UTC."""
    for keyword in keywords:
        match = _STANDARD_UNIT_PATTERN.match(header.get_comment(keyword).upper())
        if match and _SCALE_MENTION_PATTERN.fullmatch(match[1]):
            return TimeScale(match[1].lower())
    return TimeScale.UTC


def _read_unit_seconds(header: Header, keyword: str) -> float:
    """Return the length of the unit of `keyword`. EXPTIME is older than TIMEUNIT, which does not cover it."""
    comment = header.get_comment(keyword).lower()
    if (match := _STANDARD_UNIT_PATTERN.match(comment)) and match[1] in _UNIT_SECONDS:
        return _UNIT_SECONDS[match[1]]
    unit = "s" if keyword == "EXPTIME" else (header.get_text("TIMEUNIT") or "s").lower()
    if unit not in _UNIT_SECONDS:
        raise CardError(f"{header.describe_card('TIMEUNIT')} is not a known unit of {keyword}")
    for word in _UNIT_MENTION_PATTERN.findall(comment):
        if _UNIT_SECONDS.get(word, _UNIT_SECONDS[unit]) != _UNIT_SECONDS[unit]:
            raise CardError(
                f"{header.describe_card(keyword)} may be in {unit!r} or, by its comment, in {word!r} "
                "(set keywords.exposure_unit)"
            )
    return _UNIT_SECONDS[unit]


def read_duration_s(header: Header, keywords: KeywordMap) -> float:
    """Return the exposure's duration. Raises CardError if the header does not give it."""
    mapped = list_keywords(keywords.exposure)
    for keyword in mapped or _DURATION_KEYWORDS:
        if (value := header.get_checked_number(keyword)) is not None:
            unit = keywords.exposure_unit
            duration_s = value * (_UNIT_SECONDS[unit] if unit else _read_unit_seconds(header, keyword))
            if not 0 <= duration_s <= _MAX_DURATION_S:
                raise CardError(f"{header.describe_card(keyword)} is not a duration")
            return duration_s
    raise CardError(
        describe_absent_keywords("exposure", mapped)
        if mapped
        else "the header lacks EXPTIME and its synonyms"
    )


def _parse_date(convert_time: ConvertTime, date: str, clock: str, keyword: str, scale: TimeScale) -> _Instant:
    """Combine the ISO `date` with the time of day `clock`. Raises ValueError."""
    if (match := _CLOCK_PATTERN.fullmatch(clock)) is None:
        raise ValueError(clock)
    hour, minute, second = match.group(1, 2, 3) if match[1] else match.group(4, 5, 6)
    seconds = float((second or "0").replace(",", "."))
    if seconds >= 61:
        raise ValueError(clock)
    mjd_tai = convert_time(f"{date}T{hour:0>2}:{minute:0>2}:{seconds:012.9f}", scale)
    if match["sign"]:
        mjd_tai -= int(f"{match['sign']}1") * (int(match["hours"]) + int(match["minutes"] or 0) / 60) / 24
    is_contradictory = (match["utc"] or match["sign"]) and scale is not TimeScale.UTC
    problem = f"{keyword} is marked as UTC, but is read in the header's time scale, {scale.name}"
    return _Instant(mjd_tai, keyword, problem=problem if is_contradictory else None)


def _parse_instant(
    convert_time: ConvertTime,
    header: Header,
    keyword: str,
    clock_keyword: str | None,
    scale: TimeScale | None,
    is_clock_required: bool,
) -> _Instant:
    """Read the card `keyword`, which holds a date, an MJD or a JD. Raises CardError.

    With `is_clock_required`, the card `clock_keyword` also replaces a time of day that `keyword` has.
    """
    text, used_keywords = header.get_text(keyword) or "", [keyword]
    clock = (clock_keyword and header.get_text(clock_keyword)) or ""
    instant, own_scale, is_date = None, scale or _read_card_scale(header, keyword), False
    try:
        if match := _DATE_PATTERN.fullmatch(text):
            date = "-".join(
                match.group("year", "month", "day")
                if match["year"]
                else (f"19{match['old_year']}", match["old_month"], match["old_day"])
            )
            instant = _parse_date(convert_time, date, match["clock"] or "00:00", keyword, own_scale)
            instant = replace(instant, has_time_of_day=bool(match["clock"]))
            # Some cameras pad a date with midnight, and give the time of day in another card.
            is_date = not match["clock"] or (not match["clock"].strip("0:.Z") and ":" in clock)
        elif (number := parse_number(text)) is not None:
            mjd = number - _JD_OF_MJD_ZERO if number > _JD_OF_MJD_ZERO else number
            if _MIN_MJD < mjd < _MAX_MJD:
                instant = _Instant(convert_time(mjd, own_scale), keyword, not mjd.is_integer())
                date = (_DATE_OF_MJD_ZERO + datetime.timedelta(int(mjd))).isoformat()
        if instant and clock_keyword and (is_date or is_clock_required):
            used_keywords.append(clock_keyword)
            combined = _parse_date(
                convert_time, date, clock, keyword, scale or _read_card_scale(header, *used_keywords)
            )
            # Midnight may lie between the two cards' times of day.
            days = round(instant.mjd_tai - combined.mjd_tai) if instant.has_time_of_day and not is_date else 0
            instant = replace(combined, mjd_tai=combined.mjd_tai + days, clock_keyword=clock_keyword)
    except ValueError:
        instant = None
    if instant is None or not _MIN_MJD < instant.mjd_tai < _MAX_MJD:
        raise CardError(f"{' with '.join(map(header.describe_card, used_keywords))} is not a valid time")
    return instant


def _read_time_offset(header: Header) -> float:
    """Return TIMEOFFS, or else its OGIP equivalent: TIMEZERI plus TIMEZERF, or TIMEZERO."""
    if (offset := header.get_checked_number("TIMEOFFS")) is not None:
        return offset
    if (offset := header.get_checked_number("TIMEZERI")) is not None:
        return offset + (header.get_checked_number("TIMEZERF") or 0)
    return header.get_checked_number("TIMEZERO") or 0


def _read_relative_instant(
    convert_time: ConvertTime, header: Header, keyword: str, scale: TimeScale | None
) -> _Instant | None:
    scale = scale or TimeScale.UTC
    origin = header.get_checked_number("MJDREF")
    if (origin_day := header.get_checked_number("MJDREFI")) is not None:
        origin = origin_day + (header.get_checked_number("MJDREFF") or 0)
    if origin is None or (offset := header.get_checked_number(keyword)) is None:
        return None
    offset += _read_time_offset(header)
    days = offset * _read_unit_seconds(header, keyword) / SECONDS_PER_DAY
    if not (0 <= origin < _MAX_MJD and _MIN_MJD < origin + days < _MAX_MJD):
        raise CardError(f"{header.describe_card(keyword)} after MJDREF={origin} is not a valid time")
    if scale is TimeScale.UTC and origin > UNIX_EPOCH_MJD:  # The elapsed time includes leap seconds.
        return _Instant(convert_time(origin, scale) + days, keyword)
    return _Instant(convert_time(origin + days, scale), keyword)


def _names_later_phase(comment: str) -> bool:
    return bool(_OTHER_PHASE_PATTERN.search(comment) and not _START_PATTERN.search(comment))


def _list_instants(
    convert_time: ConvertTime, header: Header, cards: _TimeCards, scale: TimeScale | None, errors: list[str]
) -> list[_Instant]:
    """Return the valid instants in order of precedence. Append the other cards to `errors`."""
    present = header.cards.keys() | (header.parent.cards if header.parent else ())
    clocks = [keyword for keyword in cards.times_of_day if keyword in present and header.get_text(keyword)]
    clock_keyword = min(clocks, key=lambda name: ":" not in (header.get_text(name) or ""), default=None)
    instants = []
    for keyword in cards.instants:
        try:
            if keyword in present and header.get_text(keyword):
                instants.append(
                    _parse_instant(convert_time, header, keyword, clock_keyword, scale, cards.is_configured)
                )
        except CardError as error:
            errors.append(str(error))
    try:
        if cards.offset in present and (
            instant := _read_relative_instant(convert_time, header, cards.offset, scale)
        ):
            instants.append(instant)
    except CardError as error:
        errors.append(str(error))
    return instants


def _describe_contradiction(instants: Sequence[_Instant], duration_days: float) -> str | None:
    """Compare the first of `instants`, which all describe one phase of the exposure, with the others."""
    for other in instants[1:]:
        difference_s = abs(other.mjd_tai - instants[0].mjd_tai) * SECONDS_PER_DAY
        # Only a DATE card and its MJD card are certain to mean the same instant of the exposure.
        is_same_instant = other.keyword == instants[0].keyword.replace("MJD", "DATE")
        tolerance_s = _MAX_DISAGREEMENT_S + (0 if is_same_instant else duration_days * SECONDS_PER_DAY)
        if other.has_time_of_day and difference_s > tolerance_s:
            return f"{instants[0].keyword} supersedes {other.keyword}, which is {difference_s:.0f} s away"
    return None


def _describe_other_clock(header: Header, instant: _Instant, keywords: KeywordMap) -> str | None:
    """Name a card of `instant` whose comment contradicts the time scale in which it is read."""
    scale = _read_scale(header, keywords) or _read_card_scale(header, *instant.list_keywords())
    for keyword in instant.list_keywords():
        if match := _OTHER_CLOCK_PATTERN.search(comment := header.get_comment(keyword)):
            return f"the comment of {keyword} says {match[0]!r}, but the time is read without a correction"
        names = _SCALE_MENTION_PATTERN.findall(comment.upper())
        if names and scale.name not in names and not keywords.time_scale:
            return (
                f"the comment of {keyword} says {names[0]!r}, but the time is read as {scale.name} "
                "(set keywords.time_scale)"
            )
    return None


def _list_caveats(
    header: Header, keywords: KeywordMap, instants: dict[ExposurePhase, list[_Instant]], duration_days: float
) -> list[str | None]:
    """Return the reasons to doubt a time that is derived from `instants`."""
    caveats = [next(filter(None, (items[0].problem for items in instants.values())), None)]
    caveats += [_describe_contradiction(items, duration_days) for items in instants.values()]
    if (header.get_text("TIMESYS") or "").upper() == "UT1":
        caveats.append("TIMESYS='UT1' is read as UTC, which differs by up to 0.9 s")
    caveats.append(None if keywords.time_scale else header.describe_repetition("TIMESYS"))
    for items in instants.values():
        caveats.append(_describe_other_clock(header, items[0], keywords))
        caveats += map(header.describe_repetition, items[0].list_keywords())
    for keyword in ("TREFPOS", "TIMEREF"):
        if not (header.get_text(keyword) or "TOP").upper().startswith(_LOCAL_POSITIONS):
            caveats.append(f"{header.describe_card(keyword)}: the time may include a light-travel correction")
    return caveats


def _mark_ambiguous_start(header: Header, instant: _Instant) -> _Instant:
    """Give `instant` a problem if its card may hold the middle or the end of the exposure instead."""
    comments = {keyword: header.get_comment(keyword) for keyword in instant.list_keywords()}
    keyword = next((keyword for keyword in comments if _names_later_phase(comments[keyword])), None)
    if not (keyword or instant.keyword in ("MJD", "JD")):
        return instant
    problem = (
        f"{keyword or instant.keyword} is read as the start of the exposure, but "
        f"{f'its comment is {comments[keyword]!r}' if keyword else 'no standard defines it'} "
        "(set keywords.time and keywords.time_marks)"
    )
    return replace(instant, problem=problem, is_ambiguous=True)


def _collect_instants(
    convert_time: ConvertTime, header: Header, keywords: KeywordMap, errors: list[str]
) -> dict[ExposurePhase, list[_Instant]]:
    """Return the instants of each phase. An extension's own times supersede the primary header's."""
    mapped = list_keywords(keywords.time)
    cards_by_phase = (
        {keywords.time_marks: _TimeCards(mapped[:1], mapped[1:], is_configured=True)}
        if mapped
        else _COMMON_CARDS
    )
    if absent := [keyword for keyword in mapped if not header.get_text(keyword)]:
        errors.append(describe_absent_keywords("time", absent))
    try:
        scale = _read_scale(header, keywords)
    except CardError as error:
        errors.append(str(error))
        return {}
    instants = {
        phase: _list_instants(convert_time, header, cards, scale, errors)
        for phase, cards in cards_by_phase.items()
    }
    if not mapped:
        starts = instants[ExposurePhase.START]
        instants[ExposurePhase.START] = [_mark_ambiguous_start(header, instant) for instant in starts]
    for items in instants.values():
        items.sort(key=lambda instant: (not instant.has_time_of_day, instant.is_ambiguous))
    own_instants = {
        phase: [instant for instant in items if instant.keyword in header.cards and instant.has_time_of_day]
        for phase, items in instants.items()
    }
    chosen = own_instants if any(own_instants.values()) else instants
    return {phase: items for phase, items in chosen.items() if items}


def _compare_phases(header: Header, times: dict[ExposurePhase, _Instant], duration_days: float) -> str | None:
    """Name two of the start, middle and end that are not as far apart as `duration_days` implies.

    If `duration_days` is 0, which includes an unknown duration, their order and a limit are checked.
    """
    phases = [(index, times[phase]) for index, phase in enumerate(ExposurePhase) if phase in times]
    for (first_index, first), (second_index, second) in itertools.combinations(phases, 2):
        interval_s = (second.mjd_tai - first.mjd_tai) * SECONDS_PER_DAY
        expected_s = (second_index - first_index) / 2 * duration_days * SECONDS_PER_DAY
        max_excess_s = _MAX_DISAGREEMENT_S if duration_days else _MAX_UNCONFIRMED_INTERVAL_S
        if not -_MAX_DISAGREEMENT_S <= interval_s - expected_s <= max_excess_s:
            return (
                f"{header.describe_card(second.keyword)} is {abs(interval_s):.0f} s "
                f"{'before' if interval_s < 0 else 'after'} {header.describe_card(first.keyword)}"
                + (f", but the exposure lasts {duration_days * SECONDS_PER_DAY:g} s" if duration_days else "")
            )
    return None


def _read_elapsed_days(header: Header, duration_days: float) -> float:
    """Return TELAPSE, which includes the dead time between the start and the end, else `duration_days`."""
    with contextlib.suppress(CardError):
        if elapsed := header.get_checked_number("TELAPSE"):
            return max(elapsed * _read_unit_seconds(header, "TELAPSE") / SECONDS_PER_DAY, duration_days)
    return duration_days


def read_header_time_s(header: Header, keywords: KeywordMap) -> float | None:
    """Return the exposure's start, else its middle or end, in seconds since MJD 0 of the header's scale."""
    instants = _collect_instants(_convert_without_scale, header, keywords, [])
    candidates = (instants[phase][0] for phase in ExposurePhase if phase in instants)
    return next(
        (round(item.mjd_tai * SECONDS_PER_DAY, 4) for item in candidates if item.has_time_of_day), None
    )


def read_midpoint(
    convert_time: ConvertTime, header: Header, readout_time: float, keywords: KeywordMap
) -> ExposureTime:
    """Return the middle of the exposure. Without a time in `header`, it ended at Unix time `readout_time`."""
    errors: list[str] = []
    instants = _collect_instants(convert_time, header, keywords, errors)
    try:
        duration_days, duration_problem = read_duration_s(header, keywords) / SECONDS_PER_DAY, None
    except CardError as error:
        duration_days, duration_problem = 0.0, f"{error}, so the time is not corrected to the midpoint"
    times = {phase: items[0] for phase, items in instants.items() if items[0].has_time_of_day}
    start, middle, end = (times[phase].mjd_tai if phase in times else None for phase in ExposurePhase)
    if middle is not None and (start is None or (start - middle) * SECONDS_PER_DAY < _MAX_DISAGREEMENT_S):
        midpoint, duration_problem = middle, None
    elif start is not None and end is not None and end - start > duration_days - 1 / SECONDS_PER_DAY:
        midpoint, duration_problem = (start + end) / 2, None
    elif start is not None:
        midpoint = start + duration_days / 2
    elif end is not None:
        midpoint = end - duration_days / 2
    else:
        date = next((items[0] for items in instants.values()), None)
        return _estimate_time(convert_time, header, readout_time, duration_days, date, errors)
    phase_problem = _compare_phases(header, times, _read_elapsed_days(header, duration_days))
    problems = filter(
        None, [duration_problem, phase_problem, *_list_caveats(header, keywords, instants, duration_days)]
    )
    return ExposureTime(midpoint, TimeSource.HEADER, "; ".join(problems) or None)


def _estimate_time(
    convert_time: ConvertTime,
    header: Header,
    readout_time: float,
    duration_days: float,
    date: _Instant | None,
    errors: list[str],
) -> ExposureTime:
    end = convert_time(UNIX_EPOCH_MJD + readout_time / SECONDS_PER_DAY, TimeScale.UTC)
    midpoint, source = end - duration_days / 2, TimeSource.READOUT
    if date is not None:
        errors = [*errors, f"{header.describe_card(date.keyword)} has no time of day"]
        # A whole MJD may be exact. A bare date is the better estimate for a file that is ingested much later.
        if "JD" in date.keyword or abs(end - date.mjd_tai) > 2:
            midpoint, source = date.mjd_tai + duration_days / 2, TimeSource.DATE
    reason = "; ".join(errors[:3]) or "the header lacks DATE-OBS, MJD-OBS and their synonyms"
    origin = "the start of that day" if source is TimeSource.DATE else "the readout time"
    return ExposureTime(midpoint, source, f"{reason}, so the time is estimated from {origin}")
