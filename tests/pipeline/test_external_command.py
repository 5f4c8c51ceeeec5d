"""`[pipelines.ID] command = [...]`, in a worker's function and in a pool of real workers."""

import asyncio
import contextlib
import json
import os
import shutil
import signal
import sys
from pathlib import Path
from unittest.mock import AsyncMock, Mock

import numpy as np
import pyarrow.parquet
import pytest
from astropy.io import fits
from astropy.table import MaskedColumn, Table

from polaris_relay.model.batch import DetectorStatus
from polaris_relay.model.errors import ConfigError, InvalidInputError, RetryableError
from polaris_relay.model.extra_fields import parse_declaration
from polaris_relay.model.file_origin import FileOrigin, WithheldReason
from polaris_relay.model.identifiers import FileKey, ObjectKey, ObjectKind
from polaris_relay.model.manifest import Exposure, FileEntry, ImageManifest, LateFilesManifest, Provenance
from polaris_relay.model.pipeline_tables import parse_command_settings
from polaris_relay.model.sequence import EMPTY_SEQUENCES, SequenceNumber
from polaris_relay.node.sidecar_collector import SidecarCollector, assign_sidecars
from polaris_relay.pipeline.columns import validate_detections
from polaris_relay.pipeline.detection_tables import read_detections
from polaris_relay.pipeline.jobs import FailureKind, Job
from polaris_relay.pipeline.pool import WorkerPool
from polaris_relay.pipeline.processes import _is_starved
from polaris_relay.pipeline.worker import run_job
from polaris_relay.protocol.custody_messages import FilesLost, ShareQuery
from polaris_relay.protocol.network import Envelope
from tests.pipeline.frames import (
    assert_detections_match,
    create_stars,
    create_task,
    get_detections,
    observe_sources,
    write_pair,
)
from tests.polling import wait_until

EXAMPLE_PATH = Path(__file__).parents[2] / "examples" / "source-extractor" / "compare_sources.py"
HEADER = "x,y,flux,flux_error\n"
WRITE_TABLE = f"printf '{HEADER}3,4,50,2\n' > \"$1\""
KEY = ObjectKey(ObjectKind.IMAGE, "a")
ROWS = {"x": [3.0, 7.5], "y": [4.0, 1.25], "flux": [50.0, -8.0], "flux_error": [2.0, 1.0]}


@pytest.fixture
def pair(tmp_path):
    stars = create_stars(1)
    return write_pair(tmp_path, observe_sources(stars, 2), observe_sources(stars, 3))


def create_script_table(script, *arguments, **settings):
    return {"command": ["sh", "-c", script, "sh", "{output}", *map(str, arguments)], **settings}


def run_table(pair, table, **job_fields):
    return run_job(Job(create_task(*pair, "external-1"), *map(str, pair), table, **job_fields))


def read_columns(path, **extra_fields):
    declaration = parse_declaration(extra_fields)
    with np.errstate(all="ignore"):
        columns = validate_detections(read_detections(path, declaration), declaration).columns
    return {name: column.tolist() for name, column in columns.items() if name != "snr"}


@pytest.mark.parametrize(
    "text",
    [
        f"{HEADER}3,4,50,2\n7.5,1.25,-8,1",
        "\ufeffX, Y, FLUX, Flux_Error\r\n3, 4, 5e1, 2\r\n\r\n7.5, 1.25, -8, +1\r\n",
        '"","x","y","flux","flux_error","note"\n"1",3,4,50,2,"a, b"\n"2",7.5,1.25,-8,1,NA\n',
        "# a run\n# x y flux flux_error\n  3.0e+00  4   50 2 \n7.5 1.25 -8 1\n# end\n",
        "# x,y,flux,flux_error\n3,4,50,2\n7.5,1.25,-8,1\n",
        "flux_error\tflux\ty\tx\tFLAGS\n2\t50\t4\t3\t16\n1\t-8\t1.25\t7.5\t\n",
        "x;y;flux;flux_error\n3;4;50;2\n7.5;1.25;-8;1\n",
    ],
)
def test_text_tables_give_the_same_rows(tmp_path, text):
    (path := tmp_path / "table").write_bytes(text.encode())
    assert read_columns(path) == ROWS


@pytest.mark.parametrize(
    "format_name", ["ascii.csv", "ascii.ecsv", "ascii.commented_header", "fits", "parquet"]
)
@pytest.mark.parametrize("row_count", [0, 2])
def test_library_tables_keep_their_values_and_extra_fields(tmp_path, format_name, row_count):
    extras = {
        "gaiaId": MaskedColumn([2**60 + 1, 0], mask=[0, 1]),
        "label": ["a b", "c"],
        "isStar": [True, False],
    }
    table, path = Table(ROWS | extras)[:row_count], tmp_path / "detections.csv"
    if format_name == "parquet":
        pyarrow.parquet.write_table(
            pyarrow.table({name: table[name].tolist() for name in table.colnames}), path
        )
    else:
        table.write(path, format=format_name)
    columns = read_columns(path, gaiaId="long", label="string", isStar="boolean")
    assert {name: columns[name] for name in ROWS} == {name: row[:row_count] for name, row in ROWS.items()}
    assert columns["extras.gaiaId"] == [2**60 + 1, -(2**63)][:row_count]
    assert columns["extras.label"] == [b"a b", b"c"][:row_count]
    assert columns["extras.isStar"] == [1, 0][:row_count]


@pytest.mark.parametrize(
    ("content", "message"),
    [
        (b"", "it is empty"),
        (b"X_IMAGE,y,flux\n1,2,3\n", r"no column x, flux_error: columns=\['X_IMAGE', 'y', 'flux'\]"),
        (HEADER.encode() + b"1,2,3,4\n1,2,3", "row 2 has 3 values and the header has 4"),
        (HEADER.encode() + b"1,2,bright,4\n", "row 1 has flux='bright'"),
        (HEADER.encode() + b"1,2,,4\n", "masked or not finite.*flux"),
        (HEADER.encode() + b"1,2,3,0\n", "flux_error <= 0"),
        (b"x,X,y,flux,flux_error\n1,1,2,3,4\n", "several columns named x"),
        (b"\xff\xfe", "malformed: 'utf-8' codec"),
        (b"PAR1" + bytes(40), "malformed: .*[Pp]arquet"),
        (b"SIMPLE  = truncated", "malformed"),
    ],
)
@pytest.mark.filterwarnings("ignore")
def test_malformed_table_is_named(tmp_path, content, message):
    (path := tmp_path / "table").write_bytes(content)
    with pytest.raises(InvalidInputError, match=message):
        read_columns(path)


@pytest.mark.parametrize(
    ("table", "message"),
    [
        ({"command": []}, "invalid program ''"),
        ({"command": ["./run", "{output}"]}, "expected an absolute path"),
        ({"command": ["run", "{science}"]}, "no argument has {output}"),
        ({"command": ["run", "--in={sceince}", "{output}"]}, "unknown placeholder {sceince}"),
        ({"command": ["run", "{output}"], "timeout": 3}, "unknown field `timeout`; the keys are"),
        ({"command": ["run", "{output}"], "output_name": "../a"}, "invalid file name"),
        ({"command": ["run", "{output}"], "extra_fields": {"a": "real"}}, "invalid extra field a='real'"),
        ({"comand": ["run", "{output}"]}, "pipelines.mine-1.comand: .* needs command ="),
    ],
)
def test_invalid_table_is_refused_by_name(table, message):
    with pytest.raises(ConfigError, match=message):
        parse_command_settings("mine-1", table)


def test_arguments_stay_text_and_the_program_gets_only_copies(tmp_path, pair):
    science_path = pair[0].rename(tmp_path / "a $(touch b) {reference};'.fits")
    (sidecar_path := tmp_path / "a.json").write_text("{}")
    sidecar, original = create_task(sidecar_path, pair[1]).science, science_path.read_bytes()
    script = (
        "import json, os, pathlib, sys; science, reference, output, log, text = sys.argv[1:];"
        "names = sorted(os.listdir(os.path.dirname(science)));"
        "json.dump({'names': names, 'text': text, 'size': os.path.getsize(science), 'path': science,"
        "'image_id': os.environ['POLARIS_IMAGE_ID']}, open(log, 'w'));"
        "[pathlib.Path(path).write_text('edited') for path in (science, reference)];"
        f"open(output, 'w').write({HEADER + '3,4,50,2'!r})"
    )
    arguments = ["{science}", "{reference}", "{output}", str(tmp_path / "log"), "$HOME * > x"]
    table = {"command": [sys.executable, "-c", script, *arguments]}
    reply = run_table((science_path, pair[1]), table, sidecar_paths=[(sidecar, str(sidecar_path))])
    assert get_detections(reply)[["x", "y", "psfFlux"]].tolist() == [(3, 4, 50)]
    log = json.loads((tmp_path / "log").read_text())
    assert not Path(log.pop("path")).parent.parent.exists()
    names = [science_path.name, "a.json"]
    assert log == {"names": names, "text": "$HOME * > x", "size": len(original), "image_id": "test"}
    assert science_path.read_bytes() == original
    sidecar_path.write_text("[]")
    reply = run_table((science_path, pair[1]), table, sidecar_paths=[(sidecar, str(sidecar_path))])
    assert reply.corrupt_file == sidecar


@pytest.mark.parametrize(
    ("script", "failure", "ending"),
    [
        (
            'seq 99999 >&2; echo "no PSF in $2" >&2; exit 3',
            FailureKind.CRASH,
            "no PSF in science/science.fits",
        ),
        (f"{WRITE_TABLE}; exit 3", FailureKind.CRASH, "sh exited with status 3: no error output"),
        (
            "kill -SEGV 0",
            FailureKind.CRASH,
            "sh was killed by signal 11 (Segmentation fault): no error output",
        ),
        ("true", FailureKind.INVALID_INPUT, "did not write its table detections.csv"),
        ('mkfifo "$1"', FailureKind.INVALID_INPUT, "did not write its table detections.csv"),
    ],
)
def test_failure_of_the_program_is_the_reason(pair, script, failure, ending):
    reply = run_table(pair, create_script_table(script, "{science}"))
    assert reply.failure is failure
    assert reply.reason.endswith(ending)


def test_mosaic_runs_once_for_each_extension_or_is_refused(tmp_path):
    pair = tmp_path / "science.fits", tmp_path / "reference.fits"
    for seed, path in enumerate(pair):
        hdus = [fits.ImageHDU(observe_sources(create_stars(n), seed), name=f"CCD{n}") for n in (1, 2)]
        fits.HDUList([fits.PrimaryHDU(), *hdus]).writeto(path)
    script = f'printf "{HEADER}$2,4,50,2\n" > "$1"'
    reply = run_table(pair, create_script_table(script, "{science_hdu}"))
    assert get_detections(reply)["x"].tolist() == [1, 2]
    assert reply.result.extension_counts == (1, 1)
    reply = run_table(pair, create_script_table(WRITE_TABLE, "{science}"))
    assert "has 2 images, and the command does not select one: it needs {science_hdu}" in reply.reason


@pytest.mark.skipif(not shutil.which("source-extractor"), reason="needs source-extractor")
def test_example_finds_a_new_and_a_vanished_source_against_a_shifted_reference(tmp_path):
    stars, changes = create_stars(1), np.array([[60.0, 70.0, 9000.0], [150.0, 40.0, 9000.0]])
    reference = observe_sources(np.vstack([stars, changes[1:]]) + np.array([6.3, -4.1, 0]), 3)
    pair = write_pair(tmp_path, observe_sources(np.vstack([stars, changes[:1]]), 2), reference)
    table = {"command": [str(EXAMPLE_PATH), "{science_image}", "{reference_image}", "{output}"]}
    detections = get_detections(run_table(pair, table))
    assert_detections_match(detections, changes * [[1, 1, 1], [1, 1, -1]])
    assert sorted(detections["psfFlux"]) == pytest.approx([-9000, 9000], rel=0.1)


@pytest.mark.slow
async def test_pool_ends_all_processes_of_a_command_and_names_a_missing_program(tmp_path, pair):
    log_path = tmp_path / "process-ids"
    start_children = 'sleep 600 & echo $! >> "$2"; setsid sleep 600 & echo $! >> "$2"'
    tables = {
        "hang-1": create_script_table(f"{start_children}; wait", log_path, timeout_s=1.0),
        "leave-1": create_script_table(f"{start_children}; {WRITE_TABLE}", log_path),
        "absent-1": {"command": ["polaris-absent-program", "{output}"]},
        "builtin-1": create_script_table("true"),
        "text-1": {"command": "run {output}"},
    }
    async with contextlib.AsyncExitStack() as stack:
        stack.push_async_callback((pool := WorkerPool(1, tables)).close)
        await pool.start()
        left, hung = [
            await pool.run_task(create_task(*pair, name), *pair, (0, 0.0)) for name in ("leave-1", "hang-1")
        ]
        assert (left.status, left.alert_count) == (DetectorStatus.OK, 1)
        assert hung.reason.startswith("attempt 3 of 3 failed on science.fits: no result within timeout_s=")
        process_ids = log_path.read_text().split()
        assert len(process_ids) >= 4
        await wait_until(lambda: not any(Path("/proc", item).exists() for item in process_ids))
        with pytest.raises(RetryableError, match="'polaris-absent-program' is not on the relay's PATH"):
            await pool.run_task(create_task(*pair, "absent-1"), *pair, (0, 0.0))
        errors, concurrent_errors = await asyncio.gather(pool.check_pipelines(), pool.check_pipelines())
    assert errors.keys() == concurrent_errors.keys() == {"absent-1", "builtin-1", "text-1"}
    assert "a plug-in has this ID" in errors["builtin-1"]
    assert "command must be a list" in errors["text-1"]


async def test_worker_is_starved_while_its_program_lacks_processor_time():
    worker = await asyncio.create_subprocess_exec(
        "sh", "-c", "sh -c 'echo $$; kill -STOP $$'; true", stdout=asyncio.subprocess.PIPE
    )
    program_id = int(await worker.stdout.readline())
    try:
        await wait_until(lambda: " T " in Path(f"/proc/{program_id}/stat").read_text())
        assert _is_starved(worker.pid, min_cpu_s=5)
        assert not _is_starved(worker.pid, min_cpu_s=0)
    finally:
        os.kill(program_id, signal.SIGKILL)
        await worker.wait()


def create_manifest(kind, counter, *names):
    entries = tuple(
        FileEntry(
            FileKey(KEY, name, counter, bytes(32)), 0, name if name.endswith((".fits", ".fz")) else None
        )
        for name in names
    )
    return kind(sequence=SequenceNumber(1, counter), object_key=KEY, exposure=Exposure(0), entries=entries)


def test_sidecar_belongs_to_the_file_of_its_stem_or_to_all_and_never_to_a_rival():
    first = create_manifest(
        ImageManifest, 1, "c1.fits", "c1.json", "c10.fits.fz", "c10.fits.meta.json", "wx.txt"
    )
    assignment = assign_sidecars([first, create_manifest(LateFilesManifest, 2, "c1.head")])
    assert {file.name: [item.name for item in files] for file, files in assignment.items()} == {
        "c1.fits": ["c1.json", "c1.head", "wx.txt"],
        "c10.fits.fz": ["c10.fits.meta.json", "wx.txt"],
    }
    assignment = assign_sidecars([first, create_manifest(ImageManifest, 3, "c1.fits", "c1.json")])
    assert len(assignment) == 3
    assert all(item.size == file.size for file, files in assignment.items() for item in files)


def create_watched_manifest(kind, epoch, *files):
    """Each file is (name, modification time, fields of its entry). Its size is that time."""
    entries = tuple(
        FileEntry(
            FileKey(KEY, name, time, bytes(32)),
            0,
            origin=FileOrigin(readout_time=time, withheld=fields.pop("withheld", None)),
            **fields,
        )
        for name, time, fields in files
    )
    provenance = Provenance(submission_id=b"one")
    fields = {"object_key": KEY, "exposure": Exposure(0), "entries": entries, "provenance": provenance}
    return kind(sequence=SequenceNumber(epoch, 1), **fields)


def list_sidecars(manifests):
    assignment = assign_sidecars(manifests).items()
    return {(file.name, file.size): [(item.name, item.size) for item in files] for file, files in assignment}


def test_file_gets_the_newest_version_of_each_sidecar_and_none_of_its_own_name():
    first_files = [("c1.json", 1, {}), ("c1.fits", 2, {}), ("c1.defects.fits", 3, {"header_names": ("1",)})]
    late_files = [("c1.json", 4, {}), ("c1.fits", 5, {"detector": "1"})]
    manifests = [
        create_watched_manifest(LateFilesManifest, 1, *late_files),
        *(create_watched_manifest(ImageManifest, epoch, *first_files) for epoch in (2, 3)),
    ]
    assert list_sidecars(manifests) == {("c1.fits", 5): [("c1.json", 4), ("c1.defects.fits", 3)]}


def test_exposures_of_one_key_get_their_own_sidecars():
    reuse = {"archived_detector": "1", "withheld": WithheldReason.KEY_REUSED}
    files = [
        ("c1.json", 10, {}),
        ("c1.fits", 11, {"detector": "1"}),
        ("c1.json", 90, {}),
        ("c1.fits", 91, reuse),
    ]
    assert list_sidecars([create_watched_manifest(ImageManifest, 1, *files)]) == {
        ("c1.fits", 11): [("c1.json", 10)],
        ("c1.fits", 91): [("c1.json", 90)],
    }


async def test_full_relay_needs_no_stored_manifest_and_a_lost_sidecar_is_named(pair):
    manifest = create_watched_manifest(ImageManifest, 1, ("c1.fits", 1, {"detector": "1"}), ("wx.txt", 2, {}))
    science, sidecar = (entry.file for entry in manifest.entries)
    store = AsyncMock(**{"list_sequences.return_value": EMPTY_SEQUENCES, "get_path.return_value": None})
    collector = SidecarCollector("relay", [], store, Mock())
    collector.handle_message(Envelope("ledger", ShareQuery(1, manifest, (b"", 0)), 0.0))
    assert await collector.collect_sidecars(science) is None
    collector.handle_message(Envelope("ledger", FilesLost(manifest.sequence, [sidecar]), 0.0))
    assert await collector.collect_sidecars(science) == {sidecar: None}
    reply = run_table(pair, create_script_table(WRITE_TABLE), sidecar_paths=[(sidecar, None)])
    assert len(get_detections(reply)) == 1
    assert sum("wx.txt" in problem.reason for problem in reply.result.problems) == 1


def test_ordinary_values_of_extra_fields_are_kept(tmp_path):
    path = tmp_path / "table"
    path.write_text(f"label,{HEADER}#1,3,4,50,2\n# a comment\nn2,7.5,1.25,-8,1\n")
    assert read_columns(path, label="string") == ROWS | {"extras.label": [b"#1", b"n2"]}
    np.savetxt(path, np.transpose([*ROWS.values(), [12, 2**40]]), header=" ".join([*ROWS, "count"]))
    assert read_columns(path, count="long") == ROWS | {"extras.count": [12, 2**40]}
    path.write_text(f"count,{HEADER}1.5,3,4,50,2\n")
    with pytest.raises(InvalidInputError, match="expected a long value"):
        read_columns(path, count="long")
    Table(ROWS | {"isStar": [True, False]}).write(path, format="fits", overwrite=True)
    content = path.read_bytes()
    index = content.rindex(b"F")
    path.write_bytes(content[:index] + b"\0" + content[index + 1 :])
    assert read_columns(path, isStar="boolean")["extras.isStar"] == [1, -1]
