"""Marks the test of an open bug, which also runs without its trigger."""

import pytest


def parametrize_trigger(name, control, trigger, reason):
    mark = pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)
    return pytest.mark.parametrize(
        name, [pytest.param(control, id="control"), pytest.param(trigger, id="trigger", marks=mark)]
    )
