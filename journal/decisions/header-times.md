# Exposure times from headers

**Problem.** The parser knew one date format, one card for the time of day and five time scales. Anything else silently
became midnight, UTC or the time of the ingest, which is days off in a replay.

**Decision.** Cards are grouped by the instant that they give: start, middle or end. One function reads any of them as
a date, an MJD or a JD, and `astropy.time` converts it to TAI. The result carries its source, and a reason whenever it is
not simply the header's. A keyword mapping is the same table with one row. A cache makes the conversion run once for the
189 files of an image. The duration is applied in TAI, so an exposure across a leap second is right.

`astropy.wcs` was not used for times: it knows only the standard's keywords, and its result does not say which card it
used.

## What real files changed

- "MJD supersedes DATE" alone is wrong. An SAAO frame has `MJD-OBS = 56486.0` beside `UT = '00:57:33'`. The first idea
  was to prefer the card with more digits, but `61413.125` is exact and has few. Only a whole MJD now counts as a date.
- A TESS frame has `TIMEUNIT = 'd'`, `EXPOSURE` in days and `EXPTIME` in seconds, so `TIMEUNIT` does not cover `EXPTIME`.
- The first version compared only an MJD card with its own DATE card. A JWST cutout has an `MJD-AVG` from another file,
  8 days from its `MJD-OBS`, and an HST test file has an `EXPSTART` one day from its `DATE-OBS`. Both passed in silence.
  Now all cards of one instant are compared. The standard's precedence still chooses, and the batch names the other card.
- The extensions of an STIS file are separate exposures. A result has one time, so an extension that differs is named
  with its own time. A time for each alert would need another column in the batch, and was not built.

A missing time was not made null, because `midpointMjdTai` is a plain double in the released schema.

## Comparing the start, middle and end

Only cards of one instant were compared, so a `DATE-AVG` a day before `DATE-OBS` passed in silence. Every two instants are
now compared with the duration. The standard's precedence still selects the value, unless that precedes the start: a stack
with gaps cannot be told from a wrong `DATE-END`, and the mean of start and end is the better value for a stack.

Comments used to select the unit and the phase. A list of words is never complete: the INT header among astropy's test data
has `MJD-OBS / Modified Julian Date of midtime`, which the list missed, and its time was 59 s late. A comment now only
makes a card ambiguous, and that header's `DATE-OBS` gives the right time. The price is that a DSS plate's
`Exposure time minutes` needs `exposure_unit`, which the problem entry says.

Headers of DECam, Mosaic-3, 90Prime, HSC, Suprime-Cam, MegaPrime, SDSS, ZTF, PTF, Pan-STARRS, HST, Spitzer, Chandra, TESS and JWST were
read before and after. Two gained an entry, and both already had one for other contradictory cards. Three Mosaic-3 files with
`TIMESYS = 'UTC approximate'` went from the readout time to the right time.
