import math
import subprocess
import sys
import time
from pathlib import Path, PurePath
from unittest.mock import AsyncMock, MagicMock, Mock

import msgspec
import pytest
from msgspec.structs import replace

from polaris_relay.client.declaration import complete_declaration
from polaris_relay.client.watch.assignment import assign_attachment
from polaris_relay.client.watch.delivery import add_program
from polaris_relay.client.watch.inspection import Inspection, WatchOptions
from polaris_relay.client.watch.scanner import WatchedFile
from polaris_relay.config.cluster import ClusterConfig, InstrumentConfig, ProgramConfig
from polaris_relay.config.file import format_config, load_config
from polaris_relay.gateway.cutouts import CutoutFetcher
from polaris_relay.gateway_api.stream import BatchState, ImageListing
from polaris_relay.ledger.ingest.submission import Submission
from polaris_relay.model.api import Declaration, DeclaredFile
from polaris_relay.model.errors import ConfigError, InvalidInputError, RetryableError
from polaris_relay.model.file_origin import FileOrigin
from polaris_relay.model.identifiers import FileKey, ObjectKey, ObjectKind
from polaris_relay.model.manifest import DetectorTask, Exposure, ImageManifest, decode_manifest
from polaris_relay.model.programs import ProgramTerms, parse_program_names
from polaris_relay.model.records import encode_record
from polaris_relay.model.sequence import SequenceNumber
from polaris_relay.model.times import decode_time, format_time
from polaris_relay.protocol.gateway_messages import CutoutReply
from polaris_relay.protocol.network import Envelope
from polaris_relay.search import image_listing
from polaris_relay.security.access import PUBLIC, UNRESTRICTED, Principal, Resource, is_visible
from tests.deployment.releases import RELEASE_0_6_COMMIT, extract_release
from tests.simulation.test_sealing import create_cluster

KEY = ObjectKey(ObjectKind.IMAGE, "image")
OPEN, EMBARGOED, PRIVATE = ProgramConfig(), ProgramConfig(10), ProgramConfig(private_alerts=True)


@pytest.mark.parametrize(
    ("at_ingest", "at_node", "age_hours", "has_alerts", "has_pixels"),
    [
        (OPEN, OPEN, -1, True, True),
        (EMBARGOED, EMBARGOED, 9.9, True, False),
        (EMBARGOED, EMBARGOED, 10.1, True, True),
        (PRIVATE, PRIVATE, 2e6, False, False),
        (ProgramConfig(10, True), ProgramConfig(10, True), 10.1, False, True),
        (ProgramConfig(math.inf), ProgramConfig(math.inf), 2e6, True, False),
        # The program is unknown at one end or both.
        (None, None, 2e6, False, False),
        (None, EMBARGOED, 10.1, True, True),
        (PRIVATE, None, 2e6, False, False),
        (EMBARGOED, None, 2e6, True, False),
        # The stricter table applies, unless the node has a higher revision.
        (PRIVATE, OPEN, 1, False, False),
        (OPEN, PRIVATE, 1, False, False),
        (EMBARGOED, ProgramConfig(1), 2, True, False),
        (PRIVATE, ProgramConfig(revision=1), 1, True, True),
        (replace(PRIVATE, revision=2), ProgramConfig(revision=1), 1, False, False),
    ],
)
def test_visibility(at_ingest, at_node, age_hours, has_alerts, has_pixels):
    start_time = time.time() - age_hours * 3600
    terms = at_ingest.create_terms(start_time) if at_ingest else ProgramTerms(start_time)
    exposure = Exposure(0.0, program="own", program_terms=terms)
    config = ClusterConfig({}, {}, {}, programs={"own": at_node} if at_node else {})

    def list_results(principal):
        return [
            is_visible(config, principal, exposure, item, time.time())
            for item in (Resource.ALERTS, Resource.PIXELS)
        ]

    assert list_results(PUBLIC) == list_results(Principal(frozenset(["other"]))) == [has_alerts, has_pixels]
    assert list_results(UNRESTRICTED) == list_results(Principal(frozenset(["other", "own"]))) == [True, True]


@pytest.mark.parametrize("text", ["", "a,", "a b", "*", "a\n,b\nc", ",".join(f"p{n}" for n in range(65))])
def test_invalid_program_lists_are_refused(text):
    with pytest.raises(InvalidInputError, match="program"):
        parse_program_names(text)


@pytest.mark.parametrize(
    ("tables", "message"),
    [
        ('[programs."a b"]', "invalid program name"),
        ("[programs.a]\nembargo_hours = -1", "embargo_hours"),
        ("[programs.a]\nembargo_hours = nan", "embargo_hours"),
        ("[programs.a]\nprivate_alert = true", "private_alerts"),
        ('[programs.deep]\n[instruments.a]\nprogram = "depe"', "instruments.a.program.*deep"),
    ],
)
def test_invalid_tables_are_refused(tmp_path, tables, message):
    config = create_cluster().config
    nodes = {name: replace(node, data_directory=name, host=name) for name, node in config.nodes.items()}
    nodes = {name: replace(node, port=1, http_port=2) for name, node in nodes.items()}
    (path := tmp_path / "polaris.toml").write_text(format_config(replace(config, nodes=nodes)) + tables)
    with pytest.raises(ConfigError, match=message):
        load_config(path)


@pytest.mark.parametrize("is_archive_only", [True, False])
def test_watcher_gives_a_file_without_an_instrument_a_private_program(is_archive_only):
    instruments = {"North": InstrumentConfig(program="deep"), "south": InstrumentConfig()}
    config = ClusterConfig({}, {}, {}, instruments=instruments)
    attachment = Declaration(
        KEY, Exposure(1.0, key="image", is_archive_only=is_archive_only), [DeclaredFile("a.fits")]
    )
    for instrument, expected in [(None, "unassigned"), ("NORTH", "deep"), ("south", None)]:
        assert (
            add_program(attachment, WatchOptions(instrument=instrument), config).default_program == expected
        )
    assert add_program(attachment, WatchOptions(), ClusterConfig({}, {}, {})) == attachment
    assert add_program(attachment, WatchOptions(program="wide"), config).exposure.program == "wide"


def test_journaled_declaration_does_not_replace_a_stated_program():
    files = [DeclaredFile(name, fingerprint=name.encode()) for name in "ab"]
    earlier = Declaration(KEY, Exposure(1.0), files)
    completed = complete_declaration(Declaration(KEY, Exposure(2.0, program="deep"), files[:1]), earlier)
    assert (completed.files, completed.exposure) == (files, Exposure(1.0, program="deep"))


def test_release_0_6_decodes_only_records_without_a_program(tmp_path):
    environment = extract_release(RELEASE_0_6_COMMIT, tmp_path, compiles_pipeline=False)
    records = []
    for exposure in (Exposure(1.0), Exposure(1.0, program="deep", program_terms=ProgramTerms(1.0))):
        manifest = ImageManifest(sequence=SequenceNumber(1, 0), object_key=KEY, exposure=exposure)
        assert decode_manifest(encode_record(manifest)) == manifest
        records += map(msgspec.msgpack.encode, (manifest, Submission(KEY, exposure, {})))
    script = (
        "import sys, msgspec\n"
        "from polaris_relay.ledger.ingest.submission import Submission\n"
        "from polaris_relay.model.manifest import ManifestRecord\n"
        "for text, record_type in zip(sys.argv[1:], [ManifestRecord, Submission] * 2):\n"
        "    try: print(bool(msgspec.msgpack.decode(bytes.fromhex(text), type=record_type)))\n"
        "    except msgspec.ValidationError: print(False)\n"
    )
    command = [sys.executable, "-c", script, *(record.hex() for record in records)]
    assert (
        subprocess.check_output(command, env=environment, text=True).split() == ["True"] * 2 + ["False"] * 2
    )


def test_attachment_has_the_instrument_of_its_header():
    """K783"""
    file = WatchedFile(Path("/night/bias.fits"), PurePath("bias.fits"), b"", 1.0, 0.0, 1, 0)
    declared = DeclaredFile("bias.fits", digest=bytes(32))
    inspections = [
        Inspection(declared, FileOrigin(), Exposure(1.0, instrument=name), None, None)
        for name in ("north", None)
    ]
    named, unnamed = (assign_attachment(file, item) for item in inspections)
    assert (named.exposure.instrument, unnamed.exposure.instrument) == ("north", None)
    assert named.image_id != unnamed.image_id


async def test_hidden_images_do_not_count_toward_the_listing_limit(monkeypatch):
    """K927"""
    monkeypatch.setattr(image_listing, "_PAGE_SIZE", 10)
    monkeypatch.setattr(image_listing, "_MAX_EXAMINED_IMAGES", 20)
    images = [ImageListing(f"image-{n}", format_time(n), BatchState.PENDING) for n in reversed(range(100))]

    async def list_page(*arguments):
        until, limit = [item for item in arguments if isinstance(item, int | float)][1:]
        page = [image for image in images if decode_time(image.readout_time) < until][:limit]
        return page, {image.image_id for image in page} - {"image-0"}, True

    monkeypatch.setattr(image_listing, "create_client_context", Mock())
    lister = image_listing.ImageLister(create_cluster().config, "main-ledger", MagicMock())
    monkeypatch.setattr(lister, "_list_page", list_page)
    listed, *_ = await lister.list_images(
        AsyncMock(), MagicMock(), 0.0, 1e9, 5, image_listing.ImageSelection(), PUBLIC
    )
    assert listed == images[-1:]


async def test_unavailable_cutout_does_not_name_the_reference():
    """K922"""

    def send_refusal(relay, request, priority):
        fetcher.handle_message(Envelope(relay, CutoutReply(request.request_id, None), 0.0))

    fetcher = CutoutFetcher(create_cluster().config, "main-ledger", send_refusal, AsyncMock())
    science, reference = (
        FileKey(key, "a.fits", 1, bytes(32)) for key in (KEY, ObjectKey(ObjectKind.REFERENCE, "secret"))
    )
    with pytest.raises(RetryableError) as error:
        await fetcher.locate_cutouts(
            DetectorTask(science, reference, "a", "pipeline", Exposure(1.0)), ((0, 1.0, 1.0),)
        )
    assert "secret" not in str(error.value)
