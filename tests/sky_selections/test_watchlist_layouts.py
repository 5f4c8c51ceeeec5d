"""Text watch lists that were edited, aligned or concatenated."""

import json

import pytest

from polaris_relay.client import InvalidInputError, read_watchlist

POSITIONS = [[150.125, 2.25], [80.5, -30.125]]


def read_rows(directory, text, **options):
    (path := directory / "list.txt").write_text(text)
    selection = read_watchlist(path, **(options or {"radius_arcsec": 1}))
    return [json.loads(line) for line in selection.document.splitlines()]


def read_positions(directory, text):
    return [row[1:3] for row in read_rows(directory, text)]


@pytest.mark.parametrize(
    "text",
    [
        "# name ra dec mag\na 150.125 2.25 18\n# rough RA and Dec\nb 80.5 -30.125 17",
        "#name,ra,dec\na,150.125,2.25\n# more of them: name, RA, Dec\nb,80.5,-30.125",
        "name ra dec\na 150.125 2.25\nname ra dec\nb 80.5 -30.125",
        "name,ra,dec\na,150.125,2.25\n\ufeffName,RA,Dec\nb,80.5,-30.125",
        "# name ra dec\na 150.125 2.25\nb 80.5 -30.125\n# check name, ra, dec",
    ],
)
def test_line_below_a_row_does_not_replace_the_header(tmp_path, text):
    assert read_positions(tmp_path, text) == POSITIONS


@pytest.mark.parametrize(
    "text",
    [
        "# name ra dec\na 50.5 2.5\n# name dec ra\nb 30.5 80.5",
        "name ra dec\na 50.5 2.5\nname dec ra\nb 30.5 80.5",
        "#ra,dec,radius_arcsec\n50.5,2.5,1\n#ra,dec,radius_arcmin\n80.5,30.5,1",
    ],
)
def test_second_header_with_other_columns_is_refused(tmp_path, text):
    with pytest.raises(InvalidInputError, match="line 3 is a second header"):
        read_rows(tmp_path, text)


@pytest.mark.parametrize(
    "text",
    [
        "name\t\tra\tdec\tmag\na\t\t150.125\t2.25\t8\nlong name\t80.5\t-30.125\t18",
        "name\tra\t\tdec\t\tmag\na\t150.12500\t+2.250000\t8\nb\t80.5\t\t-30.125\t\t18",
        "name\t\tra\tdec\tmag\na\t\t150.125\t2.25\nlong name\t80.5\t-30.125\t18",
        "target_name\tra\tdec\na\t\t150.125\t2.25\nlong name\t80.5\t-30.125",
    ],
)
def test_columns_that_are_aligned_with_tabs(tmp_path, text):
    assert read_positions(tmp_path, text) == POSITIONS


@pytest.mark.parametrize(
    "text",
    [
        "name\tmag\tra\tdec\tz\na\t\t150.125\t2.25\nb\t18\t80.5\t-30.125\t1",
        "\tname\tra\tdec\n0\t\t150.125\t2.25\n1\t\t80.5\t-30.125",
        "name\t\tra\tdec\tmag\na\tx\t150.125\t2.25\t\nlong name\t\t80.5\t-30.125\t18",
    ],
)
def test_empty_cells_between_tabs(tmp_path, text):
    assert read_positions(tmp_path, text) == POSITIONS


def test_tabs_that_neither_align_nor_separate_are_refused(tmp_path):
    with pytest.raises(InvalidInputError, match="line 2"):
        read_rows(tmp_path, "name\t\tra\tdec\tmag\tz\na\t150.125\t2.25\t18")


@pytest.mark.parametrize(
    "text",
    [
        "ALPHA_J2000,DELTA_J2000,rad\n150.125,2.25,3\n80.5,-30.125,4",
        "ra,dec,RAD\n150.125,2.25,3\n80.5,-30.125,4",
        "RAh,RAm,RAs,DEd,DEm,DEs,Rad\n10,0,30,2,15,0,3\n5,22,0,-30,7,30,4",
    ],
)
def test_column_rad_is_not_the_right_ascension(tmp_path, text):
    assert read_positions(tmp_path, text) == [pytest.approx(position) for position in POSITIONS]


@pytest.mark.parametrize("header", ["RAd,DEd", "ra_d,dec_d", "rad,decd"])
def test_right_ascension_with_the_unit_d(tmp_path, header):
    assert read_positions(tmp_path, f"{header}\n150.125,2.25\n80.5,-30.125") == POSITIONS


@pytest.mark.parametrize("name", ["rad", "err_rad", "petroRad", "sigmas"])
def test_end_of_a_word_is_not_the_unit_of_a_radius(tmp_path, name):
    with pytest.raises(InvalidInputError, match="has no unit"):
        read_rows(tmp_path, f"ra,dec,{name}\n150,2,0.1", columns={"ra": "ra", "radius": name})


@pytest.mark.parametrize(
    ("text", "message"),
    [
        ("ra,dec\n# B1950\n150,2", "a comment mentions B1950"),
        ("# FK5 J1975\nra,dec\n150,2", "a comment mentions FK5 J1975"),
        ("ra,dec\n150,2\n# JNow", "a comment mentions JNow"),
        ("ra,dec,frame\n150,2,FK5 J1975", "column 'frame' has 'FK5 J1975'"),
        ("ra,dec,frame\n150,2,apparent", "column 'frame' has 'apparent'"),
        ("ra,dec,system\n150,2,J2025.5", "column 'system' has 'J2025.5'"),
    ],
)
def test_any_mention_of_another_frame_is_refused(tmp_path, text, message):
    with pytest.raises(InvalidInputError, match=message):
        read_rows(tmp_path, text)


def test_epochs_names_and_commented_rows_are_not_frames(tmp_path):
    text = "# epoch J1991.25, near PSR J1939+2134\nra,dec,frame,system\n150.125,2.25,FK5 (J2000),AB\n"
    text += "#10.1950,3,ICRS,AB\n# NGC 1950 is too faint\n80.5,-30.125,icrs,Vega"
    assert read_positions(tmp_path, text) == POSITIONS


def test_row_whose_name_is_a_number_sign_and_a_number(tmp_path):
    rows = read_rows(tmp_path, "name,ra,dec\n#1,150,2\n#b,151,3\nc,152,4")
    assert [row[0] for row in rows] == ["#1", "c"]


def test_number_sign_before_a_numeric_name_is_a_comment(tmp_path):
    assert [row[0] for row in read_rows(tmp_path, "id,ra,dec\n#1,150,2\n2,152,4")] == ["2"]


def test_empty_cell_and_extra_value_do_not_pass_for_alignment(tmp_path):
    with pytest.raises(InvalidInputError, match="line 2"):
        read_rows(tmp_path, "name\tz\tra\tdec\tmag\na\t\t50.125\t2.25\t18\tcheck")


def test_aligned_row_with_as_many_tabs_as_the_header(tmp_path):
    text = "name\t\tra\tdec\tmagnitude\ttype\nlong name\t150.125\t2.25\t18\t\tIa"
    assert read_positions(tmp_path, text) == POSITIONS[:1]


@pytest.mark.parametrize("header", ["R.A./rad,Dec./rad", "meanRA_rad,meanDec_rad"])
def test_position_in_radians(tmp_path, header):
    assert read_positions(tmp_path, f"{header}\n1,1") == [pytest.approx([57.29578] * 2)]


@pytest.mark.parametrize(
    "text",
    [
        "ra,dec,system\n150.125,2.25,eclipsing binary\n80.5,-30.125,",
        "# Ep=J1991.25\nra,dec\n150.125,2.25\n80.5,-30.125",
        "# near Swift J1910.2-0546\nra,dec\n150.125,2.25\n80.5,-30.125",
        "ra dec name\n150.125 2.25 a\n# ra dec corrected\n80.5 -30.125 b",
        "name\tra\tdec\t\tnote\na\t150.125\t2.25\t\tx\nb\t80.500000\t-30.125",
    ],
)
def test_list_that_resembles_an_ambiguous_one(tmp_path, text):
    assert read_positions(tmp_path, text) == POSITIONS
