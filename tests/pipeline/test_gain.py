import pytest

from tests.pipeline.headers import open_image


@pytest.mark.parametrize(
    ("cards", "expected"),
    [
        ({}, None),
        ({"GAIN": (1.9, "e-/ADU")}, 1.9),
        ({"GAIN": 2, "BUNIT": "COUNTS"}, 2),
        ({"GAIN": 20, "EGAIN": 0.8}, 0.8),
        ({"GAINA": 4.0, "GAINB": 4.3, "GAIN": 4.1}, 4.1),
        ({"GAINA": 4.0, "GAINB": 4.5}, 4.25),
        ({"GAIN1": 1.0, "GAIN2": 2.0}, None),
        ({"GAIN": 4.0, "BUNIT": "electrons"}, 1),
        ({"BUNIT": "e-"}, 1),
        ({"GAIN": 5.2, "BUNIT": "ELECTRONS/S", "EXPTIME": 300}, 300),
        ({"GAIN": 5.2, "BUNIT": "e-/s"}, None),
        ({"GAIN": 2, "BUNIT": "ADU/s", "EXPTIME": 300}, None),
        ({"GAIN": 2, "BUNIT": "MJy/sr"}, None),
        ({"GAIN": 2, "BUNIT": "erg/s/cm2", "EXPTIME": 300}, None),
        ({"GAIN": 2, "NCOMBINE": 5}, None),
        ({"GAIN": (0.5, "ADU/e-")}, None),
        ({"GAIN": (12, "[dB]")}, None),
        *(({"GAIN": value}, None) for value in (0, -1, 120, "HIGH", [1, 2])),
    ],
)
def test_gain_is_read_only_if_the_header_determines_it(cards, expected):
    for file, hdu in open_image(cards), open_image({}, cards):
        assert file.read_image(hdu).gain == expected
