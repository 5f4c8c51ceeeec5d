import numpy as np
import pytest

from polaris_relay.model.extra_fields import PREFIX, ExtraType
from polaris_relay.pipeline.extra_columns import convert_extras


@pytest.mark.parametrize(
    ("values", "expected"), [(["SN", np.nan], [b"SN", b""]), (np.full(2, np.nan), [b""] * 2)]
)
def test_nan_in_a_text_field_is_null(values, expected):
    columns = convert_extras({"label": ExtraType.STRING}, {"label": values}, 2)
    assert columns[PREFIX + "label"].tolist() == expected
