"""Repeated visits of fields at the poles and at RA 0, and a brute-force search that uses only astropy."""

import dataclasses
import time

import numpy as np
from astropy.coordinates import SkyCoord
from astropy.wcs import WCS
from msgspec.structs import replace

from polaris_relay.model.alert_values import get_detections, list_alerts
from polaris_relay.model.batch import Batch, CommittedBatch, DetectorStatus, Footprint
from polaris_relay.model.identifiers import ObjectKey, ObjectKind
from polaris_relay.model.manifest import Exposure, ImageManifest, SupplementaryManifest
from polaris_relay.model.records import encode_record
from polaris_relay.model.sequence import SequenceNumber
from polaris_relay.model.withdrawals import Withdrawal
from polaris_relay.testbed.gateway_batches import create_random_batch

CENTERS = [(0.0, 90.0), (180.0, -90.0), (0.0, 0.0), (359.9999, 41.8103), (45.0, 89.9)]
"""The fourth is a corner of HEALPix's base cells."""
START_TIME = 1_790_000_000
PROGRAM = "private"
SIDE = 40
"""Of a detector, in pixels of one arcsecond. An image has 2 by 2 of them, with gaps of 2 pixels."""
ORIGINS = [(-41, -41), (1, -41), (-41, 1), (1, 1)]
UNSEARCHED_SIDE = 15
SOURCE_OFFSETS = np.vstack([[0, 0], np.random.default_rng(0).uniform(-45, 45, (24, 2))])


def create_wcs(center, angle=0.0, offset=(0, 0), parity=1):
    wcs = WCS(naxis=2)
    wcs.wcs.ctype, wcs.wcs.crval, wcs.wcs.crpix = ["RA---TAN", "DEC--TAN"], center, np.add(offset, 1)
    cosine, sine = np.cos(angle) / 3600, np.sin(angle) / 3600
    wcs.wcs.cd = [[parity * cosine, -sine], [parity * sine, cosine]]
    return wcs


def list_sources(center):
    return create_wcs(center).all_pix2world(SOURCE_OFFSETS, 0)


def compute_corners(wcs, origin, side):
    pixels = np.add(origin, [(0, 0), (side, 0), (side, side), (0, side)])
    return tuple(map(tuple, wcs.all_pix2world(pixels, 0).tolist()))


@dataclasses.dataclass
class Visit:
    exposure_id: str
    wcs: WCS
    committed: CommittedBatch
    is_withdrawn: bool = False

    def __post_init__(self):
        self.batch, self.exposure = self.committed.decode_batch(), self.committed.manifest.exposure
        self.alerts = list_alerts(self.batch)


def create_results(index, wcs, center, detectors, failed, rng):
    results = []
    for result in create_random_batch("", 160, int(rng.integers(10**6)), 4).results:
        if (number := int(result.detector[1:])) not in detectors:
            continue
        corners = compute_corners(wcs, ORIGINS[number], SIDE)
        areas = (compute_corners(wcs, ORIGINS[number], UNSEARCHED_SIDE),) * (index % 3 == 0)
        # Pairs of visits have equal times, and the order of the times is not that of the readouts.
        result = replace(result, midpoint_mjd_tai=61_000 + (index // 10 * 3 % 5) + number * 1e-6)
        result = replace(result, band=("g", "r", None)[index % 3])
        if number == failed:
            fields = {"status": DetectorStatus.FAILED, "detections": b"", "columns": ()}
            results.append(replace(result, **fields, footprints=(Footprint(None, corners),)))
            continue
        detections = get_detections(result).copy()
        offsets = SOURCE_OFFSETS[rng.integers(0, 25, 40)] + rng.normal(0, 0.9, (40, 2))
        detections["ra"], detections["dec"] = create_wcs(center).all_pix2world(offsets, 0).T
        detections["ra"][8:] = np.nan
        footprint = Footprint(None, corners, 30.0, 500.0 + index, areas)
        results.append(replace(result, detections=detections.tobytes(), footprints=(footprint,)))
    return tuple(results)


def create_visits(exposure_count=50):
    """Some exposures are private, have a failed detector, get it later, are withdrawn or are superseded."""
    rng, visits = np.random.default_rng(1), []

    def add_visit(suffix, results, **fields):
        # Like a ledger's, an epoch has one program, because a gateway classifies it by any of its batches.
        counter = sum(visit.exposure.program == program for visit in visits)
        image_id, sequence = f"visit-{index}{suffix}", SequenceNumber(8 if program else 7, counter)
        common = {"sequence": sequence, "object_key": ObjectKey(ObjectKind.IMAGE, image_id)}
        if suffix:
            fields |= {"parent_image_id": f"visit-{index}"}
            manifest = SupplementaryManifest(**common, exposure=exposure, parent_entries=(), **fields)
        else:
            manifest = ImageManifest(**common, exposure=exposure)
        data = encode_record(Batch(image_id=image_id, results=results, **fields))
        visits.append(Visit(f"visit-{index}", wcs, CommittedBatch(manifest, data, "main", time.time())))

    for index in range(exposure_count):
        center, failed = CENTERS[index % 5], index % 4 if index % 7 < 3 else None
        wcs = create_wcs(center, rng.uniform(0, 7), rng.uniform(-9, 9, 2), (-1) ** index)
        program = PROGRAM if index % 6 == 1 else None
        exposure = Exposure(START_TIME + index, instrument=f"camera-{index % 2}", program=program)
        add_visit("", create_results(index, wcs, center, range(4), failed, rng))
        if index % 7 == 0:
            add_visit("+supp1", create_results(index, wcs, center, [failed], None, rng))
        elif index % 8 in (2, 3):
            visits[-1].is_withdrawn = True
            results = create_results(index, wcs, center, range(4) if index % 8 == 2 else (), None, rng)
            add_visit("+supp1", results, withdrawal=Withdrawal((f"visit-{index}",), "bad reference"))
    return visits


def list_visible(visits, has_program):
    return [visit for visit in visits if has_program or visit.exposure.program is None]


class BruteForce:
    def __init__(self, visits, has_program):
        self.visits = list_visible(visits, has_program)
        self._rows = [
            (visit, alert)
            for visit in self.visits
            for alert in visit.alerts
            if alert.ra is not None and not visit.is_withdrawn
        ]
        self._positions = SkyCoord([(alert.ra, alert.dec) for _, alert in self._rows], unit="deg")

    def _list_matches(self, ra, dec, radius_arcsec=1.5):
        separations = self._positions.separation(SkyCoord(ra, dec, unit="deg")).arcsec
        return [(*self._rows[row], separations[row]) for row in np.flatnonzero(separations <= radius_arcsec)]

    def find_history(self, visit, alert):
        if alert.ra is None:
            return None, None, None, None
        earlier = [
            (
                (other.midpoint_mjd_tai, source.exposure.readout_time),
                -separation,
                other.magnitude,
                other.band == alert.band,
            )
            for source, other, separation in self._list_matches(alert.ra, alert.dec)
            if source.exposure_id != visit.exposure_id
        ]
        earlier = [row for row in earlier if row[0] < (alert.midpoint_mjd_tai, visit.exposure.readout_time)]
        if not earlier:
            return 0, None, None, None
        band_magnitude = max((row for row in earlier if row[3]), default=[None] * 3)[2]
        return len(earlier), min(earlier)[0][0], max(earlier)[2], band_magnitude

    def find_light_curve(self, ra, dec, radius_arcsec=1.5):
        """Return the status, the alert ID and the limit in counts, by exposure."""
        points = {}
        for visit in self.visits:
            pixel = visit.wcs.wcs_world2pix([(ra, dec)], 0)[0]
            for result in visit.batch.results:
                offset, (footprint,) = pixel - ORIGINS[int(result.detector[1:])], result.footprints
                if not ((offset > 0) & (offset < SIDE)).all():
                    continue
                is_masked = footprint.unsearched_areas and (offset < UNSEARCHED_SIDE).all()
                if visit.is_withdrawn or result.status is not DetectorStatus.OK or is_masked:
                    points.setdefault(visit.exposure_id, ("not_searched", None, None))
                else:
                    points[visit.exposure_id] = "limit", None, footprint.limiting_flux
        for visit, alert, _ in sorted(self._list_matches(ra, dec, radius_arcsec), key=lambda row: -row[2]):
            limit = points.get(visit.exposure_id, [None])[-1]
            points[visit.exposure_id] = "detected", alert.alert_id, limit
        return points
