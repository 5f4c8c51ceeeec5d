# Sky positions from headers

**Problem.** `CRVAL1 = 1.5D+02`, which is valid FITS, put alerts 75 to 134 degrees off. So did a decimal comma, a number
in quotes, and a header with `CTYPE` cards alone. The cause is the same in each case: wcslib reads what it can of a card,
or ignores it, and takes a default of 0 for the reference point and one degree for the pixel. Cards in the primary header
were lost because only one HDU's cards were passed on.

| Option | Outcome |
| --- | --- |
| Always call `astropy.wcs.WCS` | Not built. It hands the same text to the same parser, and the headers with `EQUINOX` or SIP cards, which already took that path, were also wrong. |
| Treat astropy's warnings as errors | Not built. An absent card gives no warning, and most real headers give a harmless one. |
| Parse the WCS cards ourselves, and give wcslib only those, formatted again | Chosen. A card is a number or a named error, and wcslib still does all of the geometry. |

Two checks cover what is absent: the four cards of the reference point are required, and a pixel must be smaller than
0.9 degrees. The second replaces a list of the valid combinations of `CD`, `PC`, `CDELT` and `CROTA`, because every
incomplete combination leaves the default of one degree on some axis. An old test expected astropy's answer for a lone
`CD1_1`, which is one degree a pixel along y. It now expects null.

## Where the result differs from astropy on purpose

- SIP coefficients without `-SIP` in `CTYPE` are ignored. astropy applies them, but a resampled image keeps them from its
  source.
- `TAN` with `PV` cards on the latitude axis is TPV, also at first order.
- `CD` and `PC` matrices that disagree are refused. wcslib prefers `PC`, which may be the stale one.
- Inheritance. Always merging with the primary header would precess a complete WCS by a telescope's `EQUINOX` of date.
  Merging only with `INHERIT = T` would lose files that keep the whole WCS in the primary header. So without `INHERIT`,
  only an extension without `CTYPE1` inherits, and only from a primary without data.

The headers that ship with astropy's own tests were compared with astropy. Every one that both read agrees within
0.0001 arcseconds, apart from pixels outside the projection and an HST file that is 0.0145 arcseconds off, which is the
size of the difference between FK5 and the ICRS: it inherits `EQUINOX`, and astropy does not. One header is refused that
astropy accepts, and it has no reference point. A seeded test compares 150 random headers in four spellings.

## Which WCS

A science header often holds the telescope's pointing, and a reference is solved once, with care. When stars confirm the
registration, the reference's WCS is therefore used: a pointing error of 20 arcseconds left 0.05, the centroid's error. A
disagreement between the two is not reported, because every image of such a telescope would have one. The price is that a
reference with a wrong WCS gives wrong positions even if the science header is right.

## `TAN` with `PV` cards

Any `PV2_m` card used to select TPV. With `PV2_1 = PV2_2 = 0`, which is a leftover of the `SIN` projection, that polynomial is
zero and every alert was at `CRVAL`. Leaving the decision to astropy was tried on 11 combinations of cards. It selects TPV only
from m = 5, so it reads SCAMP's first-order `PV1_2 = 0.002` as a native latitude and is 0.3 degrees off, and it also returns `CRVAL`
for a zero `PV2_5`. The rule therefore looks at the values: a polynomial has linear terms on both axes, or a nonzero high term. A
singular polynomial is refused.

That includes a header without `PV1_1` and `PV2_1`. The TPV convention defaults both to 1, but astropy 8.0.3 defaults them to 0:
a pixel that `TAN` puts at (149.8999, 2.0500) is at `CRVAL`, (150, 2), in a `TPV` header without `PV` cards. The two readings
differ by the whole field, so the positions stay null, and the problem entry names the cards.
