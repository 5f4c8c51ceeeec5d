"""A plug-in with one extra field of each type. Its rows are in reverse order of significance."""

import numpy as np

from polaris_relay.pipeline.plugin import Detections, declare_extra_fields

TYPES = {"fwhm": "float", "mjd": "double", "gaiaId": "long", "label": "string", "isStar": "boolean"}
EXTRAS = {
    "fwhm": [np.nan, 2.5, 4.0],
    "mjd": np.array([np.inf, 61000.123456789, -1e300]),
    "gaiaId": [None, 4295806720038848001, -5],
    "label": [None, "é, star", "galaxy"],
    "isStar": np.ma.array([True, True, False], mask=[True, False, False]),
}
EXPECTED = [
    {"fwhm": 4.0, "mjd": -1e300, "gaiaId": -5, "label": "galaxy", "isStar": False},
    {"fwhm": 2.5, "mjd": 61000.123456789, "gaiaId": 4295806720038848001, "label": "é, star", "isStar": True},
    dict.fromkeys(TYPES),
]


def create_detections(extras):
    return Detections([1, 2, 3], [1, 2, 3], [10, 20, 30], [1, 1, 1], extras=extras)


@declare_extra_fields(**TYPES)
def detect_changes(science, reference, parameters):
    return create_detections(EXTRAS)


EXPECTED_JSON = [EXPECTED[0], EXPECTED[1] | {"gaiaId": "4295806720038848001"}, EXPECTED[2]]
