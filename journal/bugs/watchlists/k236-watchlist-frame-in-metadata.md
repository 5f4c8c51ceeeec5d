# K236: A watch list's stated frame was ignored

**Found by.** An independent tester.

**Symptom.** A list from `SkyCoord.to_table()` in FK4 or FK5 J1975, or with the comment `J2027.0` or `apparent coordinates`, was read as
ICRS and silently matched nothing.

**Cause.** Only the FITS standard's keywords were read, and the pattern for comments lacked both forms.

**Fix.** `frame` counts if it names a frame of astropy, and so does `equinox`. Both comments refuse the list. J2015.5 and J2016 alone do
not, because they are Gaia's epochs.

**Cost.** A comment with a shortened name such as `J2021` refuses a list that states no frame. astropy warns and omits `equinox` when it
writes FITS, so such a file has its frame's default equinox.

**Test.** `tests/sky_selections/test_watchlist_positions.py`: `test_skycoord_metadata_states_the_frame` and
`test_comment_with_a_current_equinox_is_refused`.
