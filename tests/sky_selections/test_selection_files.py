"""Watch lists and regions as users save them."""

import gzip
import json

import numpy as np
import pytest
from astropy import units
from astropy.coordinates import SkyCoord
from astropy.io import fits
from astropy.table import Table
from astropy.time import Time
from cdshealpix import to_ring
from mocpy import MOC, STMOC, TimeMOC

from polaris_relay.client import InvalidInputError, read_region, read_watchlist

ROWS = [["M 31", 10.5, 41.25, 0.05], ["007", 359.5, -0.5, 0.5]]


def decode_rows(selection):
    return [json.loads(line) for line in selection.document.splitlines()]


def assert_rows(selection, expected=ROWS):
    assert decode_rows(selection) == [pytest.approx(row) for row in expected]


@pytest.mark.parametrize("suffix", ["ecsv", "fits", "fits.gz", "vot"])
def test_table_formats_keep_units(tmp_path, suffix):
    table = Table(
        rows=ROWS, names=["Name", "RAJ2000", "DEJ2000", "radius"], units=[None, "deg", "deg", "deg"]
    )
    table["radius"] = table["radius"].to(units.arcmin)
    table.write(path := tmp_path / f"list.{suffix}", format="votable" if suffix == "vot" else None)
    assert_rows(read_watchlist(path))


@pytest.mark.parametrize(
    ("name", "text"),
    [
        ("plain.csv", "name,ra,dec,radius_arcmin\nM 31,10.5,41.25,3\n007,359.5,-0.5,30\n"),
        (
            "excel.CSV",
            "\ufeffName,RA (deg),Dec (deg),Radius (arcsec)\r\nM 31,10.5,41.25,180\r\n007,359.5,-0.5,1800",
        ),
        (
            "comment.csv",
            "# targets\nname, ra, dec, radius_deg\nM 31, 10.5, 41.25, 0.05\n007, 359.5, -0.5, 0.5\n",
        ),
        ("commented.csv", "# a, b\n#name,ra,dec,radius_deg\nM 31,10.5,41.25,0.05\n007,359.5,-0.5,0.5"),
        ("colons.csv", "id,ra,dec,radius_deg\nM 31,00:42:00,+41:15:00,0.05\n007,23 58 00.0,-00 30 00,0.5\n"),
        (
            "letters.txt",
            'target ra dec radius_deg\n"M 31" 0h42m00s 41d15m00s 0.05\n007 359d30m \u22120d30m 0.5\n',
        ),
        (
            "hours.tsv",
            "name\tra_hours\tdec\tradius_deg\nM 31\t0.7\t41.25\t0.05\n007\t23.966666667\t-0.5\t0.5\n",
        ),
        ("header.dat", '# name ra dec radius_deg\n"M 31" 10.5 41.25 0.05\n007 359.5 -0.5 0.5\n'),
    ],
)
def test_text_files(tmp_path, name, text):
    (path := tmp_path / name).write_text(text)
    assert_rows(read_watchlist(path))


def test_numeric_names_keep_their_digits_and_null_positions_are_reported(tmp_path, caplog):
    (path := tmp_path / "list.csv").write_text("id,ra,dec\n007,1,2\n8,,\n1.10,3,4\n,5,6\n")
    expected = [["007", 1, 2, 0.001], ["1.10", 3, 4, 0.001], ["row 4", 5, 6, 0.001]]
    assert_rows(read_watchlist(path, radius_arcsec=3.6), expected)
    assert "1 watch list rows without a position, first row 2" in caplog.text


def test_coordinate_column_and_explicit_columns():
    coordinates = SkyCoord([10.5, 359.5], [41.25, -0.5], unit="deg").galactic
    table = Table({"label": ["M 31", "007"], "position": coordinates, "size": [3, 30] * units.arcmin})
    assert_rows(read_watchlist(table, columns={"name": "label", "radius": "size"}))


@pytest.mark.parametrize(
    ("text", "message"),
    [
        ("ra,dec\n1,2", "found no radius"),
        ("ra,dec,radius\n1,2,3", "'radius' has no unit"),
        ("RAJ2000,RA_ICRS,dec,radius_deg\n1,1,2,3", "'RAJ2000' and 'RA_ICRS' could each be the ra"),
        ("1,2,3\n4,5,6", "found no columns ra and dec among 'col1', 'col2', 'col3'"),
        ("ra,dec,radius_deg\n1,2,3\n1,91,3", "row 2: expected a declination"),
        ("ra,dec,radius_deg\n1,2,", "row 1: expected a radius"),
        ("ra,dec,radius_deg\n1,2,11", "row 1: expected a radius"),
        ("ra,dec,radius_deg\n1,2,3\n1:75:00,2,3", "row 2: '1:75:00' in column 'ra'"),
        (f"name,ra,dec,radius_deg\n{'é' * 41},1,2,3", "exceeds 80 bytes"),
        ("ra,dec,radius_deg\n" + "".join(f"{hour},{hour * 3},1\n" for hour in range(24)), "ra_hour"),
        ("ra,dec,radius_deg\n" + "".join(f"{index / 4},1,1\n" for index in range(24)), "ra_rad"),
        ("ra,dec,radius_deg\n", "found 0"),
        ("", "list.csv"),
    ],
)
def test_ambiguous_or_invalid_watchlist_names_the_cause(tmp_path, text, message):
    (path := tmp_path / "list.csv").write_text(text)
    with pytest.raises(InvalidInputError, match=message):
        read_watchlist(path)


def test_watchlist_is_no_region(tmp_path):
    (path := tmp_path / "list.csv").write_text("name,ra,dec\na,1,2")
    with pytest.raises(InvalidInputError, match="expected a FITS file, or a MOC"):
        read_region(path)


@pytest.mark.parametrize("read_file", [read_watchlist, read_region])
@pytest.mark.parametrize("content", [None, b"\xff\x00\xfe", b"SIMPLE  = T", b"\x1f\x8b\x08 truncated"])
@pytest.mark.filterwarnings("ignore")
def test_unreadable_file(tmp_path, read_file, content):
    path = tmp_path / "input.fits"
    if content:
        path.write_bytes(content)
    with pytest.raises(InvalidInputError, match=r"input\.fits"):
        read_file(path)


@pytest.mark.parametrize(
    "options",
    [{"format": "fits"}, {"format": "fits", "v1_compatible": True}, {"format": "json"}, {"format": "ascii"}],
)
def test_moc_formats(tmp_path, options):
    moc = MOC.from_cone(0 * units.deg, 10 * units.deg, radius=2 * units.deg, max_depth=9)
    moc.save(path := tmp_path / "region", **options)
    assert read_region(path) == read_region(moc)
    with pytest.raises(InvalidInputError, match="takes no credible level"):
        read_region(path, credible_level=0.5)


def list_cells(selection, order):
    return [
        cell
        for row_order, first, last in decode_rows(selection)
        for cell in range(first << 2 * (order - row_order), (last + 1) << 2 * (order - row_order))
    ]


@pytest.mark.parametrize("layout", ["NESTED", "RING", "rows", "NUNIQ"])
def test_credible_level_of_a_sky_map(tmp_path, layout):
    """In the multi-order map, cells 40 to 43 are one cell with the most probability and the least density."""
    probabilities, cells = np.zeros(192), np.arange(192)
    probabilities[[7, 100, 150, 40, 41, 42, 43]] = [0.25, 0.2, 0.15, 0.1, 0.1, 0.1, 0.1]
    if layout == "NUNIQ":
        cells = cells[cells // 4 != 10]
        table = Table({"UNIQ": [*(cells + 64), 26], "PROBDENSITY": [*probabilities[cells], 0.1]})
    elif layout == "RING":
        table = Table({"PROB": probabilities[np.argsort(to_ring(cells, 2))], "DISTMU": np.ones(192)})
    else:
        table = Table({"PROB": probabilities.reshape(-1, 16) if layout == "rows" else probabilities})
    table.meta = {"ORDERING": layout.replace("rows", "NESTED"), "COORDSYS": "C"}
    table.write(path := tmp_path / "map.fits.gz")
    assert list_cells(read_region(path, credible_level=0.5), 2) == [7, 100, 150]
    assert list_cells(read_region(path, credible_level=0.95), 2) == [7, 40, 41, 42, 43, 100, 150]
    with pytest.raises(InvalidInputError, match="invalid credible level 90"):
        read_region(path, credible_level=90)
    fits.setval(path, "COORDSYS", value="G", ext=1)
    with pytest.raises(InvalidInputError, match="expected equatorial"):
        read_region(path)


@pytest.mark.filterwarnings("ignore:File may have been truncated")
def test_region_from_bytes_and_from_32_bit_ranges(tmp_path):
    cone = MOC.from_cone(150 * units.deg, -30 * units.deg, radius=5 * units.deg, max_depth=10)
    ranges = (cone.to_depth29_ranges >> np.uint64(32)).astype(np.int32).ravel()
    hdu = fits.BinTableHDU.from_columns([fits.Column("RANGE", "1J", array=ranges)])
    hdu.header.update(MOCVERS="2.0", MOCDIM="SPACE", ORDERING="RANGE", COORDSYS="C", MOCORD_S=10)
    hdu.writeto(path := tmp_path / "cone.fits")
    assert MOC.load(path) == cone
    content = path.read_bytes()
    for source in (path, content, gzip.compress(content)):
        assert read_region(source) == read_region(cone)
    with pytest.raises(InvalidInputError, match="truncated"):
        read_region(content[:6000])


@pytest.mark.parametrize("format_name", ["fits", "ascii", "json"])
def test_space_time_moc_gives_its_sky_coverage(tmp_path, format_name):
    cells = [MOC.from_string("4/4"), MOC.from_string("4/100-110")]
    starts = Time(["1999-01-01", "2020-01-01"])
    moc = STMOC.from_spatial_coverages(starts, starts + 1 * units.day, cells)
    moc.save(path := tmp_path / "coverage", format=format_name)
    assert read_region(path) == read_region(cells[0] | cells[1])


def test_time_moc_is_no_region(tmp_path):
    TimeMOC.from_string("31/1-5").save(path := tmp_path / "times.fits")
    with pytest.raises(InvalidInputError, match="MOCDIM='TIME'"):
        read_region(path)


@pytest.mark.parametrize(("inside", "outside"), [(1.0, 0.0), (True, False), (255, 0), (1.0, -1.6375e30)])
def test_footprint_is_kept_whole(tmp_path, inside, outside):
    table = Table({"T": np.where(np.arange(192) < 100, inside, outside)}, meta={"ORDERING": "NESTED"})
    table.write(path := tmp_path / "footprint.fits")
    assert list_cells(read_region(path), 2) == list(range(100))


def test_map_of_counts_needs_a_level(tmp_path):
    Table({"HITS": np.arange(192)}, meta={"ORDERING": "NESTED"}).write(path := tmp_path / "hits.fits")
    with pytest.raises(InvalidInputError, match="'HITS' is neither a mask nor a probability"):
        read_region(path)
    assert list_cells(read_region(path, credible_level=1), 2) == list(range(1, 192))


@pytest.mark.parametrize(
    ("text", "is_ambiguous"),
    [("ra,dec\n10.5,41.25", True), ("ra_deg,dec\n10.5,41.25", False), ("ra,dec\n10.5,41.25\n25,0", False)],
)
def test_right_ascensions_that_could_be_hours_are_shown_as_read(tmp_path, caplog, text, is_ambiguous):
    (path := tmp_path / "list.csv").write_text(text)
    assert read_watchlist(path, radius_arcsec=1).document.startswith(b'["row 1",10.5,41.25,')
    assert ("00h42m00s +41d15m00s" in caplog.text and "ra_hour" in caplog.text) == is_ambiguous


@pytest.mark.parametrize("frame", ["CEL", "EQU", "fk5"])
def test_other_spellings_of_equatorial_coordinates(tmp_path, frame):
    table = Table({"T": np.arange(192) < 100}, meta={"ORDERING": "NESTED", "COORDSYS": frame})
    table.write(path := tmp_path / "footprint.fits")
    assert list_cells(read_region(path), 2) == list(range(100))
