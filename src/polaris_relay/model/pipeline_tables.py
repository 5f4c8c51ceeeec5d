"""A `[pipelines.ID]` table: the parameters of a plug-in, or the settings of an external program."""

import os
import re
from collections.abc import Mapping

import msgspec

from polaris_relay.model.errors import ConfigError, InvalidInputError
from polaris_relay.model.extra_fields import parse_declaration
from polaris_relay.model.identifiers import validate_file_name

PipelineTable = dict[str, bool | int | float | str | list[str | int | float] | dict[str, str]]
"""Only the table of an external program has lists and subtables."""

PLACEHOLDERS = (
    "science",
    "reference",
    "output",
    "science_hdu",
    "reference_hdu",
    "science_image",
    "reference_image",
)
PLACEHOLDER_PATTERN = re.compile(rf"\{{({'|'.join(PLACEHOLDERS)})\}}")
_BRACED_WORD_PATTERN = re.compile(r"(?<!\$)\{\w+\}")


class CommandSettings(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    command: list[str | int | float]
    output_name: str = "detections.csv"
    sidecars: bool = True
    extra_fields: dict[str, str] = {}
    timeout_s: float | None = None
    """The worker pool applies it, as it does for a plug-in."""

    @property
    def arguments(self) -> list[str]:
        return list(map(str, self.command))

    @property
    def placeholders(self) -> set[str]:
        return {name for argument in self.arguments for name in PLACEHOLDER_PATTERN.findall(argument)}


def parse_command_settings(pipeline_id: str, table: Mapping[str, object]) -> CommandSettings | None:
    """Return None for the table of a plug-in. Raises ConfigError, which names the key."""
    if not isinstance(table.get("command"), list):
        for key, value in table.items():
            if isinstance(value, list | dict):
                raise ConfigError(
                    f"pipelines.{pipeline_id}.{key}: a plug-in's parameter is a number, a boolean or text; "
                    'an external program needs command = ["PROGRAM", ...]'
                )
        return None
    try:
        settings = msgspec.convert(table, CommandSettings)
        validate_file_name(settings.output_name)
        parse_declaration(settings.extra_fields)
    except (msgspec.ValidationError, InvalidInputError) as error:
        keys = ", ".join(CommandSettings.__struct_fields__)
        raise ConfigError(f"pipelines.{pipeline_id}: {error}; the keys are {keys}") from error
    if problem := _find_command_problem(settings, has_output_name="output_name" in table):
        raise ConfigError(f"pipelines.{pipeline_id}.command: {problem}")
    return settings


def _find_command_problem(settings: CommandSettings, *, has_output_name: bool) -> str | None:
    program = next(iter(settings.arguments), "")
    if not program or PLACEHOLDER_PATTERN.search(program) or ("/" in program and not os.path.isabs(program)):
        return (
            f"invalid program {program!r}; expected an absolute path or a name on PATH, "
            "followed by one list item for each argument"
        )
    for argument in settings.arguments:
        if "\0" in argument:
            return f"argument {argument!r} has a NUL character"
        # An argument with spaces may be a script, whose braces are its own syntax.
        unknown = _BRACED_WORD_PATTERN.search(PLACEHOLDER_PATTERN.sub("", argument))
        if unknown and len(argument.split()) == 1:
            return f"unknown placeholder {unknown[0]}; expected one of: {', '.join(PLACEHOLDERS)}"
    if "output" not in settings.placeholders and not has_output_name:
        return "no argument has {output}; add it, or set output_name to the file that the program writes"
    return None
