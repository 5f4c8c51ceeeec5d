# Reading watch lists and regions without guessing

Public files gave wrong positions without a warning: B1950 lists were up to 1.4 degrees off, split sexagesimal columns put M 31
at (0, 41), a MOC with 32-bit ranges became one cell, and a footprint lost the 10% that a credible level cuts off.

## Regions

mocpy now reads every MOC. One wrong guess: `MOC.from_fits` does not refuse a time, frequency or space-time MOC. It returns an
object that claims to be spatial, so the check of `MOCDIM` has to stay. A flat map is a probability only if its column is named so,
its total is 1, or the user gives a level. Including every tie at the boundary of the credible region would have covered masks with no
special case, but it changes the region of real sky maps, whose flat form repeats each coarse cell.

A map without `COORDSYS` is still read as equatorial, with a warning. The IceCube map among mocpy's test files has no such card.

## Rules at c8e09593

The manual states the contract. These are the details of the implementation at c8e09593.

A column such as `m` or `min` directly after a coordinate, whose name lacks `ra` or `de`, is not always its minutes:

| Columns | Reading |
| --- | --- |
| `ra,m,s,dec,m,s` or `ra,m,dec,m` with whole hours and degrees, or `m` with a unit such as `arcmin` | Minutes. |
| `ra,dec,m` in decimal degrees, also whole ones; `m` after a fractional or sexagesimal coordinate; or `m` with the unit `mag` | Another quantity, such as a magnitude. It is ignored. |
| Any other, such as a whole `dec` and `m` after a sexagesimal `ra` | Refused. Rename the column to `DEm` or `mag`. |

A unit comes from the file's metadata or from the column's name: `radius_arcmin`, `RA (hh:mm:ss)`, `Right Ascension (h)`, `ra_hours`. A name such as
`rad` or `err_rad` abbreviates "radius", and has no unit. A name that may or may not have a unit is refused: `RA_2MAS`, `RA_HRS_fiber`, or `ra_host_h` with values of at most 24. So is an unknown prefix, as in `radius_mdeg`. The client also
refuses a file in which two columns fit one role, a radius has no unit, or ten or more positions without a unit look like hours or
radians. For any other list whose right ascensions have no unit and are all at most 24, it warns that it reads degrees, and shows the first
position in sexagesimal form. The name `ra_deg` or `ra_hour` settles the unit. `--watchlist-column ra=COLUMN` chooses the column for a role.
If a header repeats `ra`, the second column is named `ra_1`, and one of them must be chosen. That also
applies to `dec` and `radius`, and to a file that has both `ra` and `ra_1`.

astropy converts FK4 and FK5 positions to the ICRS. Proper motions are not applied, and FK5 at J2000 counts as the ICRS. The frame comes
from the first of these that states one:

1. The `COOSYS` to which a VOTable's column refers, or a FITS column's `RADEn` and `EQUIn`.
2. The column's name, such as `RAB1950` or `ra_j2000`.
3. The file's only equatorial `COOSYS` or equinox `PARAM`, or its keywords `RADESYS` and `EQUINOX`, or the `frame` and `equinox` that `SkyCoord.to_table()` writes.
4. The column's description, where CDS tables state the equinox.

A table that states no frame is in the ICRS. It is refused if a comment, or a column such as `equinox` or `frame`, mentions another one.

## Watch lists

| Option | Result |
| --- | --- |
| astropy's format guessing, as before | It takes a title for the header, reads VizieR's units as data, and turns `-00` and `007` into numbers. |
| Find the line that names both position columns, and split with `csv` | Chosen. Titles, comments, delimiters and VizieR's preamble become one case. astropy keeps the formats that have a standard. |
| `astropy.coordinates.Angle` for sexagesimal text | Not used. It parses each value with a grammar in Python, which is too slow for a million rows. The tests compare with it. |

The code grew instead of shrinking, because no library joins split columns or carries `COOSYS`, `RADESYS` and the CDS descriptions to
a table's columns. The readers were tried on 63 responses of VizieR, SIMBAD, NED, IRSA and Gaia from astroquery's test data and on
about 45 coverage and sky maps from the CDS repositories. One file remains wrong: a single-row table of the Exoplanet Orbit Database,
whose column `RA` has decimal hours and no unit. Numbers without a unit are degrees, and the refusal of hours needs ten rows.
Refusing shorter lists would refuse `M 31,10.68,41.27`, and one single-row list in 15. Such a list is therefore read as degrees, with a warning
that shows its first position in hours, minutes and seconds, where a factor of 15 is obvious.
