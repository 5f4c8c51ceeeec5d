"""mocpy drops or wraps a cell that does not exist, so the client must refuse it."""

import pytest
from astropy.table import Table

from polaris_relay.client import InvalidInputError, read_region


@pytest.mark.parametrize("pixel", [-1, 48])
def test_pixel_outside_a_partial_map_is_refused(tmp_path, pixel):
    meta = {"NSIDE": 2, "ORDERING": "NESTED", "COORDSYS": "C"}
    Table({"PIXEL": [3, pixel], "PROB": [0.6, 0.4]}, meta=meta).write(path := tmp_path / "map.fits")
    with pytest.raises(InvalidInputError, match=f"order 1 has no cell {pixel}: expected 0 to 47"):
        read_region(path)


def test_cell_outside_a_json_moc_is_refused():
    assert read_region(b'{"3": [767], "4": []}').document == b"[4,3068,3071]\n"
    with pytest.raises(InvalidInputError, match="order 3 has no cell 9999: expected 0 to 767"):
        read_region(b'{"3": [1, 9999]}')


def test_order_above_29_is_refused():
    with pytest.raises(InvalidInputError, match="order 29 has no cell"):
        read_region(b"30/1")
