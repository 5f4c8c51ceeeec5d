"""Builds the columns of astropy tables from decoded values. numpy and astropy load on first use."""

from typing import Any


def create_column(values: list[Any], dtype: Any, *, is_masked: bool, **attributes: Any) -> Any:
    """Return a Column, or with `is_masked` a MaskedColumn in which each None of `values` is masked."""
    import numpy as np
    from astropy.table import Column, MaskedColumn

    if not is_masked:
        return Column(np.array(values, dtype), **attributes)
    fill_value = np.zeros((), dtype).item()
    data = np.array([fill_value if value is None else value for value in values], dtype)
    return MaskedColumn(data, mask=np.array([value is None for value in values], bool), **attributes)
