"""Converts TOML files to msgspec structs, with errors that name the key and suggest a correction."""

import difflib
import enum
import re
import tomllib
from collections.abc import Collection
from pathlib import Path
from types import NoneType, UnionType
from typing import Any, Literal, TypeVar, get_args, get_origin

import msgspec

from polaris_relay.model.errors import ConfigError

MAX_FILE_BYTES = 1024**2

StructT = TypeVar("StructT", bound=msgspec.Struct)


def load_toml(path: Path, struct_type: type[StructT]) -> StructT:
    """Read the file at `path` as a `struct_type`. Raises ConfigError, whose message starts with `path`."""
    try:
        with path.open("rb") as file:
            data = file.read(MAX_FILE_BYTES + 1)
        if len(data) > MAX_FILE_BYTES:
            raise ConfigError(f"the file exceeds the limit of {MAX_FILE_BYTES} bytes")
        return _convert_table(_parse_toml(data.decode("utf-8-sig")), struct_type, "")
    except OSError as error:
        raise ConfigError(f"{path}: cannot read the file: {error.strerror}") from error
    except UnicodeDecodeError as error:
        raise ConfigError(f"{path}: invalid UTF-8 at byte {error.start}; save the file as UTF-8") from error
    except ConfigError as error:
        raise ConfigError(f"{path}: {error}") from error


def suggest_choice(value: str, choices: Collection[str]) -> str:
    """Return the end of an error message about `value`, which is not among `choices`."""
    matches = difflib.get_close_matches(value.strip().lower(), choices, n=1)
    return f"did you mean {matches[0]!r}?" if matches else f"expected one of: {', '.join(choices)}"


def _parse_toml(text: str) -> dict[str, Any]:
    try:
        return tomllib.loads(text)
    except (ValueError, RecursionError) as error:
        # The ASCII form of the line reveals typographic quotes and non-breaking spaces.
        position = re.search(r"at line (\d+)", str(error))
        line = text.split("\n")[int(position[1]) - 1] if position else text.rstrip().rpartition("\n")[2]
        raise ConfigError(f"invalid TOML: {error}: {line[:100]!a}") from error


def _convert_table(table: dict[str, Any], struct_type: type[StructT], key_prefix: str) -> StructT:
    fields = {field.encode_name: field for field in msgspec.structs.fields(struct_type)}
    for name in table:
        if name not in fields:
            raise ConfigError(f"{key_prefix}{name}: unknown key; {suggest_choice(name, fields)}")
    for name, field in fields.items():
        if field.required and name not in table:
            raise ConfigError(f"{key_prefix}{name}: missing required key")
    values = {
        fields[name].name: _convert_value(item, fields[name].type, key_prefix + name)
        for name, item in table.items()
    }
    return struct_type(**values)


def _convert_value(value: Any, value_type: Any, key: str) -> Any:
    if get_origin(value_type) is UnionType and get_args(value_type)[1:] == (NoneType,):
        value_type = get_args(value_type)[0]  # TOML has no null.
    is_struct = isinstance(value_type, type) and issubclass(value_type, msgspec.Struct)
    if not is_struct and get_origin(value_type) is not dict:
        return _convert_leaf(value, value_type, key)
    if not isinstance(value, dict):
        raise ConfigError(f"{key}: expected a table of keys and values, got {value!r:.60}")
    if is_struct:
        return _convert_table(value, value_type, f"{key}.")
    item_type = get_args(value_type)[1]
    return {name: _convert_value(item, item_type, f"{key}.{name}") for name, item in value.items()}


def _convert_leaf(value: Any, value_type: Any, key: str) -> Any:
    try:
        # strict=False accepts quoted numbers and booleans, such as port = "7400".
        return msgspec.convert(value, value_type, strict=False)
    except msgspec.ValidationError as error:
        if isinstance(value_type, type) and issubclass(value_type, enum.StrEnum):
            reason = suggest_choice(str(value), [member.value for member in value_type])
        elif get_origin(value_type) is Literal:
            reason = suggest_choice(str(value), [str(choice) for choice in get_args(value_type)])
        else:
            reason = str(error).replace("Expected", "expected").replace("`", "").replace(" | null", "")
        raise ConfigError(f"{key}: invalid value {value!r:.60}; {reason}") from error
