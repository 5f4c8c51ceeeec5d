"""Runs an external program as a pipeline, once for each pair of extensions. See docs/external-pipelines.md.

The program is a child of the worker, so the pool's timeout and the end of the job kill it with all its
descendants (see `runtime.fork_server`). Each run has a new directory, and never gets a stored file's path.
"""

import math
import os
import select
import shutil
import signal
import subprocess
from collections.abc import Mapping
from contextlib import ExitStack
from pathlib import Path

from astropy.io import fits

from polaris_relay.model.errors import InvalidInputError, RetryableError
from polaris_relay.model.extra_fields import parse_declaration
from polaris_relay.model.pipeline_tables import PLACEHOLDER_PATTERN, CommandSettings
from polaris_relay.pipeline.builtin import register_reference
from polaris_relay.pipeline.detection_tables import read_detections
from polaris_relay.pipeline.inputs import FilePair
from polaris_relay.pipeline.private_copies import (
    PrivateCopy,
    PrivateCopyError,
    convert_copy_errors,
    create_private_directory,
)
from polaris_relay.plugin.interface import Detections, Image, Parameters

MAX_ERROR_OUTPUT_LENGTH = 400
"""With the program's name and status, it fits the limit of a reason."""
_READ_BYTES = 65_536
_EXIT_POLL_INTERVAL_S = 0.05
"""Matters only if a process that the program has left behind keeps the error output open."""


class CommandError(Exception):
    """Counts as an attempt, like an exception of a plug-in."""


def find_program(settings: CommandSettings) -> str:
    """Raises RetryableError, because the other site may have the program."""
    if (path := shutil.which(program := settings.arguments[0])) is None:
        cause = "is no executable file" if "/" in program else "is not on the relay's PATH"
        raise RetryableError(f"cannot run the command: {program!r} {cause}")
    return os.path.abspath(path)


class CommandPipeline:
    """The Pipeline of one job. `sidecars` has each one's verified content by name, or None if it is lost."""

    accepts_any_reference_shape = True

    def __init__(
        self, settings: CommandSettings, files: FilePair, sidecars: Mapping[str, bytes | None]
    ) -> None:
        self._settings, self._files, self._sidecars = settings, files, sidecars
        self._program = find_program(settings)
        self.extra_fields = parse_declaration(settings.extra_fields)
        placeholders = settings.placeholders
        self.registers_reference = "reference_image" in placeholders
        lost_names = ", ".join(name for name, content in sidecars.items() if content is None)
        self.warnings = [lost_names and f"the program ran without the unreachable sidecar {lost_names:.400}"]
        for role, file in (("science", files.science), ("reference", files.reference)):
            needs_selection = len(file.science_hdus) > 1 and (role == "science" or role in placeholders)
            if needs_selection and placeholders.isdisjoint((f"{role}_hdu", f"{role}_image")):
                raise InvalidInputError(
                    f"the {role} file has {len(file.science_hdus)} images, and the command does not select "
                    f"one: it needs {{{role}_hdu}} or {{{role}_image}}"
                )

    def __call__(self, science: Image, reference: Image, parameters: Parameters) -> Detections:
        with ExitStack() as stack:
            with convert_copy_errors(self._files.task.science.name):
                directory = create_private_directory(stack)
                values = self._write_inputs(directory, science, reference)
            arguments = [
                PLACEHOLDER_PATTERN.sub(lambda match: str(values[match[1]]), argument)
                for argument in self._settings.arguments
            ]
            self._run_program([self._program, *arguments[1:]], directory)
            return read_detections(directory / "work" / self._settings.output_name, self.extra_fields)

    def _write_inputs(self, directory: Path, science: Image, reference: Image) -> dict[str, Path | int]:
        """Write the files that the command names, and return the value of each placeholder."""
        files, placeholders = self._files, self._settings.placeholders
        paths = {
            "science": directory / "science" / files.task.science.name,
            "reference": directory / "reference" / files.task.reference.name,
            "output": directory / "work" / self._settings.output_name,
            "science_image": directory / "science.fits",
            "reference_image": directory / "reference.fits",
        }
        for name in ("science", "reference", "output"):
            paths[name].parent.mkdir()
        for name, content in self._sidecars.items():
            if content is not None:
                paths["science"].with_name(name).write_bytes(content)
        for name, file in (("science", files.science), ("reference", files.reference)):
            if name in placeholders:
                assert isinstance(file.path, PrivateCopy)
                paths[name].write_bytes(file.path.read_data())
        if "science_image" in placeholders:
            _write_image(science, paths["science_image"])
        if "reference_image" in placeholders:
            _write_image(register_reference(science, reference), paths["reference_image"])
        return {**paths, "science_hdu": science.hdu_index, "reference_hdu": reference.hdu_index}

    def _run_program(self, arguments: list[str], directory: Path) -> None:
        task, work_directory = self._files.task, directory / "work"
        # The MALLOC_ variables tune the worker's allocator to keep freed memory.
        environment = {name: value for name, value in os.environ.items() if not name.startswith("MALLOC_")}
        environment |= {
            "PWD": str(work_directory),
            "TMPDIR": str(work_directory),
            "POLARIS_IMAGE_ID": task.science.object_key.object_id,
            "POLARIS_DETECTOR": task.detector,
        }
        try:
            process = subprocess.Popen(
                arguments,
                cwd=work_directory,
                env=environment,
                stdin=subprocess.DEVNULL,
                stdout=subprocess.DEVNULL,
                stderr=subprocess.PIPE,
                start_new_session=True,  # A script's `kill 0` must not reach the relay.
            )
        except OSError as error:
            raise PrivateCopyError(f"cannot start {self._program!r}: {error.strerror}") from error
        with process:
            error_output = _read_error_output(process)
        if (status := process.returncode) != 0:
            # The reason enters the batch, so it omits the directory, which differs in each run.
            text = " ".join(error_output.decode(errors="replace").replace(f"{directory}/", "").split())
            text = "".join(filter(str.isprintable, text))[-MAX_ERROR_OUTPUT_LENGTH:]
            outcome = (
                f"exited with status {status}"
                if status > 0
                else f"was killed by signal {-status} ({signal.strsignal(-status)})"
            )
            raise CommandError(f"{Path(self._program).name:.60} {outcome}: {text or 'no error output'}")


def _read_error_output(process: "subprocess.Popen[bytes]") -> bytes:
    """Return the end of the error output once `process` has exited or closed it."""
    assert process.stderr is not None
    output, has_exited = b"", False
    while not has_exited:
        has_exited = process.poll() is not None  # One more read then empties the pipe.
        if select.select([process.stderr], [], [], 0 if has_exited else _EXIT_POLL_INTERVAL_S)[0]:
            if not (data := os.read(process.stderr.fileno(), _READ_BYTES)):
                break
            output = (output + data)[-_READ_BYTES:]
    return output


def _write_image(image: Image, path: Path) -> None:
    cards = {"SATURATE": image.saturation, "GAIN": image.gain}
    header = fits.Header([(name, value) for name, value in cards.items() if value and math.isfinite(value)])
    fits.writeto(path, image.pixels, header)
