"""Placeholders for the files that a camera has counted in `Declaration.file_count`, but could not name.

A placeholder is listed, and can be abandoned, like the name of any missing file. It contains a slash, which
no file name does.
"""

from collections.abc import Set

_PREFIX = "unnamed/"


def is_placeholder(name: str) -> bool:
    return name.startswith(_PREFIX)


def fit_placeholders(names: Set[str], file_count: int = 0) -> frozenset[str]:
    """Return the file names in `names`, and a placeholder for each further file of the object.

    The object has at least `file_count` files, and as many as the highest placeholder in `names` indicates.
    """
    placeholders = {name for name in names if is_placeholder(name)}
    file_names = frozenset(names) - placeholders
    file_count = max([file_count, *(int(name.removeprefix(_PREFIX)) for name in placeholders)])
    return file_names.union(f"{_PREFIX}{number + 1}" for number in range(len(file_names), file_count))
