# Reading watch lists and regions without guessing

Public files gave wrong positions without a warning: B1950 lists were up to 1.4 degrees off, split sexagesimal columns put M 31
at (0, 41), a MOC with 32-bit ranges became one cell, and a footprint lost the 10% that a credible level cuts off.

## Regions

mocpy now reads every MOC. One wrong guess: `MOC.from_fits` does not refuse a time, frequency or space-time MOC. It returns an
object that claims to be spatial, so the check of `MOCDIM` has to stay. A flat map is a probability only if its column is named so,
its total is 1, or the user gives a level. Including every tie at the boundary of the credible region would have covered masks with no
special case, but it changes the region of real sky maps, whose flat form repeats each coarse cell.

A map without `COORDSYS` is still read as equatorial, with a warning. The IceCube map among mocpy's test files has no such card.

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
