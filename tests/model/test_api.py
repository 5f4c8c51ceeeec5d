import json

import msgspec
import pytest

from polaris_relay.model.api import Declaration
from polaris_relay.model.identifiers import MAX_FILE_BYTES
from polaris_relay.model.manifest import MAX_FILES_PER_OBJECT


def decode_declaration(total_bytes):
    body = {"object_key": ["image", "a"], "exposure": {"readout_time": 1}, "files": [{"name": "a"}]}
    return msgspec.json.decode(json.dumps(body | {"total_bytes": total_bytes}), type=Declaration)


def test_declaration_refuses_more_bytes_than_an_object_can_have():
    max_bytes = MAX_FILES_PER_OBJECT * MAX_FILE_BYTES
    assert decode_declaration(max_bytes).total_bytes == max_bytes
    for total_bytes in (max_bytes + 1, 10**400):
        with pytest.raises(msgspec.ValidationError, match="total_bytes"):
            decode_declaration(total_bytes)
