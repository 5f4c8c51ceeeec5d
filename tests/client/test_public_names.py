"""The names that the package exports, and every import that the manual shows, exist."""

import ast
import inspect
import re
from pathlib import Path

import pytest

from polaris_relay import client

ROOT = Path(__file__).parents[2]
RELEASED_IMPORTS = [
    "from polaris_relay.client.ingest import AsyncIngestClient, IngestClient",
    "from polaris_relay.client.operator import AsyncOperatorClient",
    "from polaris_relay.client.subscriber import AsyncSubscriber, Subscriber",
    "from polaris_relay.model.alerts import ALERT_SCHEMA",
    "from polaris_relay.model.api import Declaration, DeclaredFile, Milestone",
    "from polaris_relay.model.errors import ConflictError, InvalidInputError, NotFoundError, RetryableError",
    "from polaris_relay.pipeline.plugin import Detections, Image, Parameters",
    "from polaris_relay.pipeline.registration import register_reference",
]
MANUAL_IMPORTS = {
    statement
    for path in [ROOT / "README.md", *ROOT.glob("docs/*.md")]
    for statement in re.findall(r"^from polaris_relay\S* import [\w, ]+", path.read_text(), re.MULTILINE)
}


@pytest.mark.parametrize("statement", sorted(MANUAL_IMPORTS.union(RELEASED_IMPORTS)))
def test_documented_import_works(statement):
    namespace = {}
    exec(statement, namespace)
    assert statement.split()[-1] in namespace


def test_exported_names_are_those_that_type_checkers_see():
    nodes = ast.walk(ast.parse(Path(client.__file__).read_text()))
    typed_names = {node.asname for node in nodes if isinstance(node, ast.alias) and node.asname}
    assert set(dir(client)) == typed_names
    assert all(getattr(client, name) for name in typed_names)


def test_reference_lists_every_exported_name_and_only_existing_parameters():
    text = (ROOT / "docs/python-api.md").read_text()
    assert [name for name in dir(client) if f"`{name}`" not in text] == []
    sections = re.findall(r"^## `(\w+)`$(.*?)(?=^## )", text, re.MULTILINE | re.DOTALL)
    assert len(sections) == 5
    for class_name, section in sections:
        for method_name, names in re.findall(r"^\| `(\w+)\((.*?)\)`", section, re.MULTILINE):
            parameters = inspect.signature(getattr(getattr(client, class_name), method_name)).parameters
            assert re.findall(r"\w+", names) == list(parameters)[1 : len(names.split()) + 1], method_name
