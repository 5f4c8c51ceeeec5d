"""The positions of watch lists in the layouts and frames of catalog services, compared with astropy's."""

import json
import subprocess
import sys

import pytest
from astropy import units
from astropy.coordinates import FK4, FK5, SkyCoord
from astropy.table import Table

from polaris_relay.client import InvalidInputError, read_watchlist

TARGETS = SkyCoord(["00h42m44.3s", "11h05m30s"], ["+41d17m00s", "-00d30m09s"])
(RA_1, RA_2), (DEC_1, DEC_2) = TARGETS.ra.deg, TARGETS.dec.deg
VIZIER_TSV = f"""#
#   VizieR Astronomical Server
#Coosys\tJ2000:\teq_FK5 J2000
#-out=Name, RAJ2000, DEJ2000
#Table\tVII_1_catalog:
#Column\t_RAJ2000\t(F8.4)\tRight ascension (FK5, Equinox=J2000.0)\t[ucd=pos.eq.ra]
#Column\tRAJ2000\t(A10)\tRight ascension\t[ucd=pos.eq.ra;meta.main]
#Column\tSeq\t(I3)\tNumber\t[ucd=meta.id;meta.main]
_RAJ2000|_DEJ2000|Seq|RAJ2000|DEJ2000
deg|deg| |"h:m:s"|"d:m:s"
--------|--------|---|----------|---------
{RA_1:.2f}|{DEC_1:.2f}|a|00 42 44.3|+41 17 00
{RA_2:.2f}|{DEC_2:.2f}|b|11 05 30.0|-00 30 09

"""
MRT = f"""Title: Targets
{"=" * 80}
Byte-by-byte Description of file: table1.txt
{"-" * 80}
   Bytes Format Units  Label  Explanations
{"-" * 80}
       1 A1     ---    Name   Name
   3-  4 I2     h      RAh    Hour of Right Ascension (J2000)
   6-  7 I2     min    RAm    Minute of Right Ascension (J2000)
   9- 12 F4.1   s      RAs    Second of Right Ascension (J2000)
      14 A1     ---    DE-    Sign of the Declination (J2000)
  15- 16 I2     deg    DEd    Degree of Declination (J2000)
  18- 19 I2     arcmin DEm    Arcminute of Declination (J2000)
  21- 22 I2     arcsec DEs    Arcsecond of Declination (J2000)
{"-" * 80}
a 00 42 44.3 +41 17 00
b 11 05 30.0 -00 30 09
"""
TEXTS = {
    "title": f'2027-01-08 00:00:00\n"id","name","ra","declination"\n1,a,{RA_1},{DEC_1}\n2,b,{RA_2},{DEC_2}',
    "title with both names": f"Targets by ra and dec\n\nname ra dec\na {RA_1} {DEC_1}\nb {RA_2} {DEC_2}\n",
    "decimal commas": f"name;ra;dec\r\na;{RA_1};{DEC_1}\r\n;;\r\nb;{RA_2};{DEC_2}\r\n".replace(".", ","),
    "60 seconds": "Name,RA (hh:mm:ss),Dec (dd:mm:ss)\na,00:42:44.3,+41:16:60.0\nb,11:05:30,-00:30:09",
    "split": "name,RA hours,RA min,RA sec,Dec deg,Dec min,Dec sec\na,0,42,44.3,41,17,0\nb,11,5,30,-00,30,9",
    "split with sign": "name,ra,m,s,sign,dec,m,s\na,0,42,44.3,+,41,17,0\nb,11,5,30,-,0,30,9",
    "sign last": "name,RAh,RAm,RAs,DEd,DEm,DEs,DEC_SIGN\na,0,42,44.3,41,17,0,+\nb,11,5,30,0,30,9,-",
    "units": f"# Smith 1975\nname,ra,dec\n,h,deg\na,{RA_1 / 15},{DEC_1}\nb,{RA_2 / 15},{DEC_2}",
    "VizieR": VIZIER_TSV.replace("|", "\t"),
    "VizieR with bars": VIZIER_TSV,
    "VizieR with semicolons": VIZIER_TSV.replace("|", ";"),
    "MRT": MRT,
}


def assert_positions(path, expected=TARGETS):
    lines = read_watchlist(path, radius_arcsec=1).document.splitlines()
    names, ra, dec, _ = zip(*map(json.loads, lines), strict=True)
    assert names == ("a", "b")
    assert expected.icrs.separation(SkyCoord(list(ra), list(dec), unit="deg")).arcsec.max() < 0.01


def create_table(frame, ra_name="RA", dec_name="DEC"):
    positions = TARGETS.transform_to(frame)
    columns = [["a", "b"], positions.ra.deg * units.deg, positions.dec.deg * units.deg]
    return Table(columns, names=["name", ra_name, dec_name])


def format_votable(systems, *tables):
    return f'<VOTABLE version="1.4"><RESOURCE>{systems}{"".join(tables)}</RESOURCE></VOTABLE>'


def format_votable_table(table, name="targets", attributes=""):
    fields = '<FIELD name="name" datatype="char" arraysize="*"/>' + "".join(
        f'<FIELD name="{column}" datatype="double" {attributes}/>' for column in table.colnames[1:]
    )
    rows = "".join("<TR>" + "".join(f"<TD>{value}</TD>" for value in row) + "</TR>" for row in table)
    return f'<TABLE name="{name}">{fields}<DATA><TABLEDATA>{rows}</TABLEDATA></DATA></TABLE>'


@pytest.mark.parametrize("layout", TEXTS)
def test_text_layouts(tmp_path, layout):
    (path := tmp_path / "list.txt").write_text(TEXTS[layout])
    assert_positions(path)


def test_mrt_states_its_equinox_in_the_description(tmp_path):
    (path := tmp_path / "list.txt").write_text(MRT.replace("J2000", "B1950"))
    assert_positions(path, SkyCoord(TARGETS.ra, TARGETS.dec, frame="fk4"))


@pytest.mark.parametrize(
    ("frame", "cards"),
    [
        (FK4(), {"RADESYS": "FK4"}),
        (FK4(), {"EQUINOX": 1950.0}),
        (FK4(equinox="B1900"), {"RADECSYS": "FK4", "EQUINOX": 1900.0}),
        (FK5(equinox="J1975"), {"RADESYS": "FK5", "EQUINOX": 1975.0}),
        ("icrs", {"RADESYS": "ICRS", "EQUINOX": 1950.0}),
    ],
)
def test_fits_keywords_state_the_frame(tmp_path, frame, cards):
    table = create_table(frame)
    table.meta = cards
    table.write(path := tmp_path / "list.fits")
    assert_positions(path)


def test_epoch_keyword_is_no_equinox(tmp_path):
    table = create_table("icrs")
    table.meta["EPOCH"] = 2016.0
    table.write(path := tmp_path / "list.fits")
    with pytest.raises(InvalidInputError, match=r"'EPOCH=2016\.0' is no equinox"):
        read_watchlist(path, radius_arcsec=1)


def test_ipac_keyword_states_the_frame(tmp_path):
    table = create_table(FK4())
    table.meta["keywords"] = {"equinox": {"value": "B1950"}}
    table.write(path := tmp_path / "list.tbl", format="ascii.ipac")
    assert_positions(path)


@pytest.mark.parametrize("names", [("RAB1900", "DEB1900"), ("RA (1900)", "Dec (1900)")])
def test_column_names_state_the_frame(tmp_path, names):
    create_table(FK4(equinox="B1900"), *names).write(path := tmp_path / "list.csv")
    assert_positions(path)


def test_votable_column_refers_to_its_frame(tmp_path):
    old, new = '<COOSYS ID="old" system="eq_FK4" equinox="B1900"/>', '<COOSYS ID="new" system="ICRS"/>'
    table, path = create_table(FK4(equinox="B1900")), tmp_path / "list.xml"
    parameter = '<PARAM name="E" ucd="time.equinox" datatype="char" arraysize="*" value="B1900"/>'
    for systems, attributes in ((old + new, 'ref="old"'), (old, ""), (parameter, "")):
        path.write_text(format_votable(systems, format_votable_table(table, attributes=attributes)))
        assert_positions(path)
    path.write_text(format_votable(old + new, format_votable_table(table)))
    with pytest.raises(InvalidInputError, match="'RA' could be in FK4 B1900 or ICRS"):
        read_watchlist(path, radius_arcsec=1)


def test_one_of_several_tables_must_have_positions(tmp_path):
    targets, path = format_votable_table(create_table("icrs")), tmp_path / "list.vot"
    path.write_text(
        format_votable("", format_votable_table(create_table("icrs", "u", "v"), "notes"), targets)
    )
    assert_positions(path)
    path.write_text(format_votable("", targets, targets.replace("targets", "others")))
    with pytest.raises(InvalidInputError, match=r"2 tables have positions \('targets', 'others'\)"):
        read_watchlist(path, radius_arcsec=1)


@pytest.mark.parametrize(
    ("text", "message"),
    [
        ("RA,,,Dec,,\n00,42,44.3,+41,16,09", "'RA' has whole numbers"),
        ("name ra dec\nM31 00 42 44.3 +41 16 09", "line 2 has 7 values"),
        ("name,ra,dec\na,10,5,41,25", "line 2 has 5 values"),
        ("ra_hms,dec_dms\n000012.5,+001000", "row 1: '000012.5' in column 'ra_hms' is no sexagesimal angle"),
        ("ra,m,sign,dec,m\n1,2,-1,3,4", r"row 1: expected \+ or - in column 'sign'"),
        ("# Coordinates are B1950\nra,dec\n1,2", "a comment mentions B1950"),
        ("ra,dec,equinox\n1,2,2000\n1,2,1950.0", "row 2: column 'equinox' has '1950.0'"),
        ('ra,dec,radius_arcsec\n1.5,2.5,"1,800"', "row 1: '1,800' in column 'radius_arcsec' is ambiguous"),
        ("RAh,DEd,RAm,DEm\n1,2,3,4", "column 'DEm' could be a part"),
        ("RAh,RAm,RAds,DEd,DEm\n1,2,345,4,5", "column 'RAds' could be a part"),
        ("RAh,RAm,DEd,DEm,hemisphere\n1,2,3,4,S", "column 'hemisphere' could be a part"),
        ("ra,dec,eq\n1.5,2,2025.5", "column 'eq' has '2025.5'"),
        ("ra,dec,frame\n1.5,2,fk4", "column 'frame' has 'fk4'"),
        ("# equinox J2025.5\nra,dec\n1.5,2", "a comment mentions equinox J2025"),
        ('ra,dec,note\n150,2,"open\n151,3,x\n', "line 2 has an unclosed double quote"),
        ('ra dec note\n150 2 x\n151 3 "open\n152 4 x\n', "line 3 has an unclosed double quote"),
        ('ra,dec,note\n150,2,"open\n151,3,x\n152,4,"closed"\n', "line 2 has an unclosed double quote"),
        (VIZIER_TSV * 2, "2 tables have positions"),
    ],
)
def test_ambiguous_positions_name_the_cause(tmp_path, text, message):
    (path := tmp_path / "list.txt").write_text(text)
    with pytest.raises(InvalidInputError, match=message):
        read_watchlist(path, radius_arcsec=None if "radius" in text else 1)


def test_quoted_value_can_continue_on_a_line_that_looks_like_a_comment(tmp_path):
    (path := tmp_path / "list.csv").write_text('name,ra,dec,note\na,150,2,"see\n#12"\nb,151,3,\n')
    rows = map(json.loads, read_watchlist(path, radius_arcsec=1).document.splitlines())
    assert [row[0] for row in rows] == ["a", "b"]


def test_comment_that_could_be_a_row_is_named_in_a_warning(tmp_path, caplog):
    (path := tmp_path / "list.csv").write_text("name,ra,dec\n# first, second, third\n#a,150,2\nb,151,3\n")
    assert len(read_watchlist(path, radius_arcsec=1).document.splitlines()) == 1
    assert "ignoring 1 rows that begin with '#', first line 3" in caplog.text
    path.write_text('name,ra,dec\n"#1",150,2\n')
    assert json.loads(read_watchlist(path, radius_arcsec=1).document)[0] == "#1"


@pytest.mark.parametrize("delimiter", [",", " "])
def test_unclosed_quote_in_a_long_list_names_its_line(tmp_path, delimiter):
    text = 'ra,dec,note\n150,2,"open\n' + "151.125,3.125,x\n" * 10_000
    (path := tmp_path / "list.txt").write_text(text.replace(",", delimiter))
    with pytest.raises(InvalidInputError, match="line 2 has an unclosed double quote"):
        read_watchlist(path, radius_arcsec=1)


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        ("ra,dec,m\n150,2,18", (150, 2)),
        ("ra,dec,m\n150.5,-2,18.2", (150.5, -2)),
        ("ra,dec,M,s\n150.5,2.5,-18.2,0.1", (150.5, 2.5)),
        ("ra,dec,m1,m2,designation\n150,2,18,19,a", (150, 2)),
        ("ra;dec;m\n150,5;2,5;18,2", (150.5, 2.5)),
        ("dec,ra,m\n2,50,18.2", (50, 2)),
        ("ra,dec,min,max\n150.5,2.5,18,12", (150.5, 2.5)),
        ("ra,dec,m\n10:00:00,+02:30:00,18.2", (150, 2.5)),
        ("RAh,RAm,dec,m\n10,2,2.5,18.2", (150.5, 2.5)),
        ("ra,m,dec,m\n10,2,2,30", (150.5, 2.5)),
        ("RAh,RAm,RAs,DEd,m,s\n10,2,0,2,30,0", (150.5, 2.5)),
        ("ra,DEd,DEm\n150.5,2,30", (150.5, 2.5)),
    ],
)
def test_magnitude_after_a_position_is_not_read_as_its_minutes(tmp_path, text, expected):
    (path := tmp_path / "list.csv").write_text(text)
    assert json.loads(read_watchlist(path, radius_arcsec=1).document)[1:3] == pytest.approx(expected)


@pytest.mark.parametrize(("unit", "expected_dec"), [(None, 2), ("mag", 2), ("arcmin", 2.5)])
def test_unit_tells_minutes_from_a_magnitude(unit, expected_dec):
    table = Table({"ra": [150.5], "dec": [2.0], "m": [30.0]}, units={"m": unit})
    assert json.loads(read_watchlist(table, radius_arcsec=1).document)[2] == expected_dec
    assert table.colnames == ["ra", "dec", "m"] and table["m"].name == "m"


@pytest.mark.parametrize(
    ("text", "message"),
    [
        ("ra,dec,m\n10:00:00,2,18", "column 'm' could be the minutes of column 'dec'"),
        ("ra_hour,dec,m\n10.5,2,18", "column 'm' could be the minutes of column 'dec'"),
        ("ra,dec,m,s\n150,2,18.2,0.1", "column 'm' could be the minutes of column 'dec'"),
        ("ra,dec,min,max\n150,2,18,12", "column 'min' could be the minutes of column 'dec'"),
        ("RAh,RAm,DEd,m\n10,2,2,18", "column 'm' could be the minutes of column 'DEd'"),
        ("ra,m,dec\n10,18,2.5", "column 'm' could be the minutes of column 'ra'"),
        ("ra,sign,dec,m\n150.5,-,2,18", "column 'sign' could be the sign of column 'dec'"),
        ("ra,DE-,dec\n150.5,-,2.5", "column 'DE-' could be the sign of column 'dec'"),
    ],
)
def test_column_that_could_be_a_part_of_an_unsplit_position_is_refused(tmp_path, text, message):
    (path := tmp_path / "list.csv").write_text(text)
    with pytest.raises(InvalidInputError, match=message):
        read_watchlist(path, radius_arcsec=1)


@pytest.mark.parametrize("file_format", ["csv", "votable"])
def test_repeated_position_column_must_be_chosen(tmp_path, file_format):
    text = "ra,dec,ra,dec\n150,2,151,3\n"
    if file_format == "votable":
        fields = '<FIELD name="ra" datatype="double"/><FIELD name="dec" datatype="double"/>' * 2
        cells = "".join(f"<TD>{value}</TD>" for value in (150, 2, 151, 3))
        text = format_votable(
            "", f"<TABLE>{fields}<DATA><TABLEDATA><TR>{cells}</TR></TABLEDATA></DATA></TABLE>"
        )
    (path := tmp_path / "list.txt").write_text(text)
    with pytest.raises(InvalidInputError, match="'ra' and 'ra_1' could each be the ra"):
        read_watchlist(path, radius_arcsec=1)
    with pytest.raises(InvalidInputError, match="'dec' and 'dec_1' could each be the dec"):
        read_watchlist(path, radius_arcsec=1, columns={"ra": "ra"})
    for ending, expected in (("", [150, 2]), ("_1", [151, 3])):
        columns = {role: role + ending for role in ("ra", "dec")}
        assert json.loads(read_watchlist(path, radius_arcsec=1, columns=columns).document)[1:3] == expected


def test_chosen_repetition_of_a_column_keeps_its_unit(tmp_path):
    (path := tmp_path / "list.csv").write_text("Targets\nra_hour;dec;ra_hour\n1,5;2;10,5\n")
    selection = read_watchlist(path, radius_arcsec=1, columns={"ra": "ra_hour_1"})
    assert json.loads(selection.document)[1:3] == pytest.approx([157.5, 2])


@pytest.mark.parametrize(
    "arguments",
    [
        ["-c", "from polaris_relay.client import read_watchlist; read_watchlist('list.txt')"],
        ["-m", "polaris_relay", "subscribe", "--watchlist", "list.txt", "--region", "absent.fits"],
    ],
    ids=["Python", "command"],
)
def test_warning_of_a_commented_row_reaches_standard_error(tmp_path, arguments):
    (tmp_path / "list.txt").write_text("name ra dec radius_deg\n#a\t150\t2\t1\nb 151 3 1\n")
    # The command exits at the absent region, before it connects.
    options = ["--url", "https://gateway.invalid", "--token", "unused"] if "subscribe" in arguments else []
    command = [sys.executable, *arguments, *options]
    result = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True, check=False)
    assert "ignoring 1 rows that begin with '#', first line 2" in result.stderr


@pytest.mark.parametrize(
    ("frame", "suffix"),
    [(FK4(), "ecsv"), (FK5(equinox="J1975"), "ecsv"), (FK4(equinox="B1900"), "ecsv"), (FK4(), "fits")],
)
@pytest.mark.filterwarnings("ignore::astropy.utils.exceptions.AstropyWarning")
def test_skycoord_metadata_states_the_frame(tmp_path, frame, suffix):
    table = TARGETS.transform_to(frame).to_table()
    table["name"] = ["a", "b"]
    table.write(path := tmp_path / f"list.{suffix}")
    assert_positions(path)


@pytest.mark.parametrize(
    "comment", ["Coordinates: J2027.0", "J2027 positions", "apparent coordinates", "Positions: apparent"]
)
def test_comment_with_a_current_equinox_is_refused(tmp_path, comment):
    (path := tmp_path / "list.csv").write_text(f"# {comment}\nra,dec\n150,2")
    with pytest.raises(InvalidInputError, match="a comment mentions"):
        read_watchlist(path, radius_arcsec=1)


@pytest.mark.parametrize(
    "comment",
    [
        "J2000.0",
        "PSR J2021+3651",
        "SDSS J202712.3+101010",
        "RX J2015.6+3711",
        "Epoch J2016.0",
        "ICRS at J2016.0",
        "J2015.5 (Gaia DR2)",
        "positions, apparent magnitudes",
    ],
)
def test_comment_with_a_name_or_an_epoch_states_no_frame(tmp_path, comment):
    (path := tmp_path / "list.csv").write_text(f"# {comment}\nra,dec\n150,2")
    assert json.loads(read_watchlist(path, radius_arcsec=1).document)[1:3] == [150, 2]


def read_first_row(path, header, row, **options):
    path.write_text(f"{header}\n{row}\n")
    return json.loads(read_watchlist(path, **options).document)[1:]


@pytest.mark.parametrize(
    ("name", "unit"),
    [
        *((name, "hourangle") for name in ("Right Ascension (h)", "Right Ascension [hr]", "alpha_J2000_h")),
        *((name, "hourangle") for name in ("target_ra_h", "objRAh", "RA (hour angle)", "RA [hh.hhh]")),
        *((name, "hourangle") for name in ("X (h)", "RA (h) host", "RA_hours_host")),
        *((name, "deg") for name in ("target_ra_d", "targetRAd", "host_RAd")),
        *((name, "hourangle") for name in ("RAJ2000.0h", "RA J2000.0 h", "RA_J2000.0_hr")),
        ("RA (radians) host", "rad"),
    ],
)
def test_unit_in_the_name_of_the_right_ascension_is_applied(tmp_path, caplog, name, unit):
    options = {"radius_arcsec": 1, "columns": {"ra": name}}
    ra, _, _ = read_first_row(tmp_path / "list.csv", f"{name},dec", "1.5,0.5", **options)
    assert ra == pytest.approx(units.Unit(unit).to("deg", 1.5))
    assert not caplog.records


@pytest.mark.parametrize(
    "name", ["RA_2MAS", "ra_conrad", "ra_host_h", "RA_HRS_fiber", "RA_mas_corr", "RA_RAD_fit"]
)
def test_name_that_may_end_in_a_unit_is_refused(tmp_path, name):
    with pytest.raises(InvalidInputError, match="unit"):
        read_first_row(tmp_path / "list.csv", f"{name},dec", "1.5,0.5", radius_arcsec=1, columns={"ra": name})


def test_band_in_the_name_of_a_position_is_no_unit(tmp_path):
    options = {"radius_arcsec": 1, "columns": {"ra": "ra_psf_h", "dec": "dec_psf_h"}}
    assert read_first_row(tmp_path / "list.csv", "ra_psf_h,dec_psf_h", "150,2", **options)[:2] == [150, 2]


@pytest.mark.parametrize(("unit", "arcsec"), [("milliarcsec", 0.5), ("microarcseconds", 5e-4)])
def test_prefix_of_a_radius_unit_is_applied(tmp_path, unit, arcsec):
    header, columns = f"ra,dec,error_{unit}", {"radius": f"error_{unit}"}
    _, _, radius = read_first_row(tmp_path / "list.csv", header, "150,2,500", columns=columns)
    assert radius == pytest.approx(arcsec / 3600)


@pytest.mark.parametrize("name", ["radius_mdeg", "radius_marcsec", "radius (milli deg)", "radius_udeg"])
def test_unknown_prefix_of_a_radius_unit_is_refused(tmp_path, name):
    with pytest.raises(InvalidInputError, match="unit"):
        read_first_row(tmp_path / "list.csv", f"ra,dec,{name}", "150,2,5", columns={"radius": name})
