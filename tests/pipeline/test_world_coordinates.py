import numpy as np
import pytest
from astropy.coordinates import SkyCoord
from astropy.io import fits
from astropy.wcs import WCS, DistortionLookupTable

from polaris_relay.fits.header import CardError
from tests.pipeline.headers import Verbatim, create_header, open_hdus, open_image

pytestmark = pytest.mark.filterwarnings("ignore::astropy.utils.exceptions.AstropyWarning")

POSITIONS = np.array([[0.0, 0.0], [1500.0, 900.0], [-3.5, 2047.25]])
AXES = {"CTYPE1": "RA---TAN", "CTYPE2": "DEC--TAN"}
POINT = {"CRVAL1": 150.0, "CRVAL2": -30.0, "CRPIX1": 100.0, "CRPIX2": 90.0}
SCALE = {"CD1_1": -5.5e-5, "CD1_2": 1e-6, "CD2_1": 1e-6, "CD2_2": 5.5e-5}
TANGENT = AXES | POINT | SCALE
SIP_AXES = {"CTYPE1": "RA---TAN-SIP", "CTYPE2": "DEC--TAN-SIP"}
SIP = {"A_ORDER": 2, "B_ORDER": 2, "A_2_0": 2e-6, "B_0_2": 3e-6}
TPV_AXES = {"CTYPE1": "RA---TPV", "CTYPE2": "DEC--TPV"}
FIRST_ORDER_PV = {"PV1_0": 1e-3, "PV1_1": 1.001, "PV1_2": 0.002, "PV2_0": 0.0, "PV2_1": 0.999, "PV2_2": 0.0}
FK4 = {"RADESYS": "FK4", "EQUINOX": 1950.0}


def compute_error_arcsec(file, hdu, expected: SkyCoord) -> float:
    actual = file.read_wcs(hdu).compute_icrs_positions(POSITIONS)
    return SkyCoord(*actual.T, unit="deg").separation(expected.icrs).arcsec.max()


def project_with_astropy(cards: dict) -> SkyCoord:
    if cards["CTYPE1"].endswith("TPV") and "CDELT1" in cards:  # astropy applies the polynomial before CDELTi.
        linear = {name: value for name, value in cards.items() if name.startswith(("CDELT", "PC", "CROTA"))}
        matrix = WCS(create_header(AXES | linear)).pixel_scale_matrix
        cards = {name: value for name, value in cards.items() if name not in linear}
        cards |= {f"CD{i + 1}_{j + 1}": value for (i, j), value in np.ndenumerate(matrix)}
    transform = WCS(create_header(cards))
    if cards["CTYPE1"].startswith("ELON"):  # astropy has no frame for ecliptic axes.
        world, equinox = transform.all_pix2world(POSITIONS, 0), f"J{cards.get('EQUINOX', 2000)}"
        return SkyCoord(*world.T, unit="deg", frame="barycentricmeanecliptic", equinox=equinox)
    return transform.pixel_to_world(*POSITIONS.T)


def draw_wcs_cards(generator: np.random.Generator) -> dict:
    def choose(*options):
        return options[generator.integers(len(options))]

    longitude, latitude, frame = choose(
        ("RA--", "DEC-", {}),
        ("RA--", "DEC-", {"RADESYS": "ICRS", "EQUINOX": 2000.0}),
        ("RA--", "DEC-", {"EQUINOX": choose(1950.0, 1975.0, 2000.0, 2027.5)}),
        ("RA--", "DEC-", {choose("RADESYS", "RADECSYS"): choose("FK4", "FK5", "FK4-NO-E")}),
        ("RA--", "DEC-", {"EPOCH": choose(1950.0, 2000.0)}),
        ("GLON", "GLAT", {}),
        ("ELON", "ELAT", choose({}, {"RADESYS": "FK5", "EQUINOX": 2027.0})),
    )
    projection, distortion = choose(
        ("TAN", {}),
        ("TAN", {}),
        (choose("SIN", "ARC", "ZEA", "STG"), {}),
        ("TAN-SIP", SIP | {"A_1_1": generator.normal(0, 1e-6)}),
        ("TPV", FIRST_ORDER_PV | {"PV1_4": generator.normal(0, 0.01)}),
        ("ZPN", {"PV2_1": 1.0, "PV2_3": generator.uniform(0, 200)}),
    )
    scale, angle = 10 ** generator.uniform(-5.5, -3), generator.uniform(-np.pi, np.pi)
    rotation = {"1_1": np.cos(angle), "1_2": -np.sin(angle), "2_1": np.sin(angle), "2_2": np.cos(angle)}
    steps = {"CDELT1": choose(-scale, scale), "CDELT2": scale}
    matrix = choose(
        {f"CD{index}": scale * value for index, value in rotation.items()},
        steps | {f"PC{index}": value for index, value in rotation.items()},
        steps | {"CROTA2": np.degrees(angle)},
    )
    point = {"CRVAL1": generator.uniform(0, 360), "CRVAL2": generator.uniform(-89.9, 89.9)}
    point |= {"CRPIX1": generator.uniform(-3000, 3000), "CRPIX2": generator.uniform(-3000, 3000)}
    axes = {"CTYPE1": f"{longitude}-{projection}", "CTYPE2": f"{latitude}-{projection}"}
    return axes | frame | distortion | matrix | point


def test_random_headers_in_any_spelling_agree_with_astropy():
    generator = np.random.default_rng(2027)
    for _ in range(150):
        cards = draw_wcs_cards(generator)
        spelled = dict(cards)
        for keyword, value in cards.items():
            if isinstance(value, float):
                text = f"{value:.16E}"
                spellings = [text, text.replace("E", "D"), text.replace("E", "d"), f"'{text}'"]
                spelled[keyword] = Verbatim(generator.choice(spellings))
        primary = {name: spelled.pop(name) for name in cards if generator.random() < 0.3}
        file, hdu = open_image(spelled | {"INHERIT": True}, primary)
        assert compute_error_arcsec(file, hdu, project_with_astropy(cards)) < 1e-4, cards


@pytest.mark.parametrize(
    ("cards", "primary_cards", "expected_cards"),
    [
        ({}, TANGENT, TANGENT),
        (TANGENT | {"INHERIT": True}, FK4, TANGENT | FK4),
        (TANGENT | {"INHERIT": False}, FK4, TANGENT),
        (TANGENT, FK4, TANGENT),
        ({"CRPIX1": 2100.0}, TANGENT, TANGENT | {"CRPIX1": 2100.0}),
        (TANGENT | SIP, None, TANGENT),
        (TANGENT | FIRST_ORDER_PV, None, TANGENT | TPV_AXES | FIRST_ORDER_PV),
        (TANGENT | {"PV2_1": 0.0, "PV2_2": 0.0}, None, TANGENT | {"PV2_1": 0.0, "PV2_2": 0.0}),
        (TANGENT | {"PV2_1": 1.0, "PV2_3": 44.0}, None, TANGENT | {"PV2_1": 1.0, "PV2_3": 44.0}),
        (TANGENT | {"PV1_1": 0.0, "PV1_2": 90.0, "PV2_1": 0.0, "PV2_5": 0.0}, None, TANGENT),
        (TANGENT | FIRST_ORDER_PV | {"PV1_7": 0.1}, None, TANGENT | FIRST_ORDER_PV | {"PV1_7": 0.1}),
        (TANGENT | SIP_AXES | SIP | FIRST_ORDER_PV, None, TANGENT | SIP_AXES | SIP),
        (TANGENT | {"EQUINOX": "B1950"}, None, TANGENT | FK4),
        (TANGENT | {"EQUINOX": "J2000"}, None, TANGENT),
        (TANGENT | {"RADESYS": "ICRS", "EQUINOX": "unknown"}, None, TANGENT),
        (TANGENT | {"CRVAL1": [150.0, 150.0]}, None, TANGENT),
        (TANGENT | {"WCSAXES": 3, "CTYPE3": "FREQ", "CRVAL3": "n/a"}, None, TANGENT),
        (TANGENT | {"CRVAL1A": "n/a", "MJD-OBS": "n/a"}, None, TANGENT),
    ],
)
def test_header_gives_the_positions_of_its_standard_form(cards, primary_cards, expected_cards):
    file, hdu = open_image(cards, primary_cards)
    assert compute_error_arcsec(file, hdu, project_with_astropy(expected_cards)) < 1e-4


def test_distortion_table_in_another_hdu_is_applied():
    transform = WCS(create_header(TANGENT))
    offsets = np.arange(16, dtype=np.float32).reshape(4, 4)
    transform.cpdis1 = transform.cpdis2 = DistortionLookupTable(offsets, (1, 1), (1, 1), (600, 600))
    hdus = transform.to_fits()
    hdus[0].data = np.zeros((8, 8), "i2")
    file, expected = open_hdus(hdus), transform.pixel_to_world(*POSITIONS.T)
    assert expected.separation(project_with_astropy(TANGENT)).arcsec.max() > 1
    assert compute_error_arcsec(file, file.hdus[0], expected) < 1e-4


@pytest.mark.parametrize(
    ("cards", "keyword"),
    [
        ({}, "CTYPE1"),
        (TANGENT | {"CTYPE1": "RA", "CTYPE2": "DEC"}, "CTYPE1"),
        (TANGENT | {"CTYPE2": "GLAT-TAN"}, "CTYPE2"),
        (TANGENT | {"CTYPE1": "RA---XYZ", "CTYPE2": "DEC--XYZ"}, "CTYPE1"),
        (TANGENT | {"CRVAL1": Verbatim("150,0")}, "CRVAL1"),
        (TANGENT | {"CRVAL1": "10:00:00"}, "CRVAL1"),
        (TANGENT | {"CRVAL1": [150.0, 151.0]}, "CRVAL1"),
        (TANGENT | {"CRVAL2": -95.0}, "CRVAL2"),
        (TANGENT | {"CRVAL2": None}, "CRVAL2"),
        (TANGENT | {"CRPIX1": None}, "CRPIX1"),
        (TANGENT | {"CD1_2": Verbatim("NaN")}, "CD1_2"),
        (TANGENT | {"CD1_2": Verbatim("")}, "CD1_2"),
        (TANGENT | dict.fromkeys(SCALE, 0.0), "CD1_1"),
        (TANGENT | dict.fromkeys(SCALE, 1e-4), "CD1_1"),
        (TANGENT | {"PC1_1": 1.0, "CDELT1": 1e-4, "CDELT2": 1e-4}, "CDi_j"),
        (AXES | POINT, "CDELT1"),
        (AXES | POINT | {"CDELT1": 1.0, "CDELT2": 1.0}, "CDELT1"),
        (AXES | POINT | {"CDELT1": 1e-4}, "CDELT2"),
        (AXES | POINT | {"CD1_1": 1e-4}, "CD2_2"),
        (TANGENT | {"CUNIT1": "pixel"}, "CUNIT1"),
        (TANGENT | {"RADESYS": "GAPPT"}, "RADESYS"),
        (TANGENT | {"EQUINOX": 0.0}, "EQUINOX"),
        (TANGENT | TPV_AXES, "PV1_1"),
        (TANGENT | TPV_AXES | FIRST_ORDER_PV | {"PV2_1": 0.0}, "PV2_1='0.0'"),
        (TANGENT | {"PV2_1": 1.0, "PV2_7": 0.1}, "PV1_1"),
        (TANGENT | {"PV1_1": 1.0, "PV1_2": 0.0}, "PV1_2"),
        (TANGENT | SIP_AXES, "A_ORDER"),
        (TANGENT | SIP_AXES | SIP | {"A_2_0": Verbatim("2,0E-6")}, "A_2_0"),
    ],
)
def test_unusable_wcs_is_refused_with_the_name_of_the_card(cards, keyword):
    file, hdu = open_image(cards)
    with pytest.raises(CardError, match=keyword):
        file.read_wcs(hdu)


def test_extension_does_not_take_the_wcs_of_another_image():
    pixels = np.zeros((8, 8), "i2")
    file = open_hdus([fits.PrimaryHDU(pixels, create_header(TANGENT)), fits.ImageHDU(pixels)])
    with pytest.raises(CardError, match="CTYPE1"):
        file.read_wcs(file.hdus[1])


@pytest.mark.parametrize(
    "cards",
    [
        {"EQUINOX": [2027.0, 2000.0]},
        {"RADESYS": ["FK4", "ICRS"]},
        {"CUNIT1": ["deg", "arcsec"]},
        {keyword: [AXES[keyword], SIP_AXES[keyword]] for keyword in AXES},
    ],
    ids=str,
)
def test_text_card_that_is_repeated_with_another_value_is_refused(cards):
    file, hdu = open_image(TANGENT | cards)
    with pytest.raises(CardError, match=f"{min(cards)} is repeated"):
        file.read_wcs(hdu)


@pytest.mark.parametrize(
    "cards",
    [
        {"CDELT1": -1e-4, "CDELT2": 1e-4, "PC01_01": 0.8, "PC01_02": -0.6, "PC02_01": 0.6, "PC02_02": 0.8},
        {keyword.replace("CD", "CD0").replace("_", "_0"): value for keyword, value in SCALE.items()},
        SCALE | {"CTYPE1": "RA---ZPN", "CTYPE2": "DEC--ZPN", "PV2_1": 1.0, "PV02_03": 4000.0},
    ],
)
def test_indexes_with_leading_zeros_agree_with_astropy(cards):
    file, hdu = open_image(AXES | POINT | cards)
    assert compute_error_arcsec(file, hdu, project_with_astropy(AXES | POINT | cards)) < 1e-4


@pytest.mark.parametrize("axes", [TPV_AXES, AXES])
@pytest.mark.parametrize(
    "rotation", [{"CROTA2": 30.0}, {"PC1_1": 0.75**0.5, "PC1_2": 0.6, "PC2_1": -5 / 12, "PC2_2": 0.75**0.5}]
)
def test_polynomial_applies_after_cdelt(axes, rotation):
    common = POINT | FIRST_ORDER_PV | {"PV1_7": 0.05}
    matrix = {"CD1_1": -5e-5 * 0.75**0.5, "CD1_2": -3e-5, "CD2_1": -2.5e-5, "CD2_2": 6e-5 * 0.75**0.5}
    image = open_image(axes | common | {"CDELT1": -5e-5, "CDELT2": 6e-5} | rotation)
    assert compute_error_arcsec(*image, project_with_astropy(TPV_AXES | common | matrix)) < 1e-4
