import contextlib
import os

from hypothesis import given, settings
from hypothesis import strategies as st

from polaris_relay.gateway.shared_ring import SharedRing
from polaris_relay.model.errors import RetryableError
from polaris_relay.runtime.shared_memory import create_memory_file


@settings(deadline=None)
@given(st.lists(st.binary(min_size=1, max_size=20), min_size=1))
def test_reader_gets_the_appended_value_or_an_error(values):
    descriptor = create_memory_file()
    writer, reader = SharedRing(descriptor, 32), SharedRing(descriptor, 32)
    spans = [writer.append_value(value) for value in values]
    assert reader.read_value(spans[-1]) == values[-1]
    for span, value in zip(spans, values, strict=True):
        with contextlib.suppress(RetryableError):
            assert reader.read_value(span) == value
    os.close(descriptor)
