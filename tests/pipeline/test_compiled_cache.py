"""A damaged cache of compiled loops costs only a compilation."""

import importlib.util

import pytest

from tests.pipeline.frames import flip_bit_silently

SOURCE = """
from polaris_relay.plugin.jit import compile_loop

@compile_loop
def add_one(value):
    return value + 1
"""


def count_compilations(path):
    spec = importlib.util.spec_from_file_location("cached_loop", path)
    spec.loader.exec_module(module := importlib.util.module_from_spec(spec))
    assert module.add_one(1) == 2
    return sum(module.add_one.stats.cache_misses.values()), module.add_one.stats.cache_path


@pytest.mark.parametrize(
    ("suffix", "damage_file"),
    [
        ("nbi", lambda path: path.write_bytes(b"")),
        ("nbc", lambda path: path.write_bytes(b"")),
        ("nbc", flip_bit_silently),
    ],
)
def test_damaged_file_is_compiled_again_once(tmp_path, monkeypatch, suffix, damage_file):
    monkeypatch.setitem(importlib.sys.modules, "cached_loop", importlib)
    (path := tmp_path / "cached_loop.py").write_text(SOURCE)
    _, cache_directory = count_compilations(path)
    assert count_compilations(path)[0] == 0
    (cache_path,) = (tmp_path / cache_directory).glob(f"*.{suffix}")
    damage_file(cache_path)
    assert [count_compilations(path)[0] for _ in range(2)] == [1, 0]
