"""A pytest plug-in that starts the longest files first, so that the workers finish together."""

import json
import math
from collections import Counter
from pathlib import Path

import pytest

_DEFAULT_DURATIONS_S = {"fast": 0, "slow": math.inf}
"""For a file without a record."""


def _get_tier_and_file(test: pytest.Item | pytest.TestReport) -> tuple[str, str]:
    is_slow = test.get_closest_marker("slow") if isinstance(test, pytest.Item) else "slow" in test.keywords
    return "slow" if is_slow else "fast", test.nodeid.partition("::")[0]


class DurationScheduler:
    def __init__(self, path: Path) -> None:
        """`path` has the seconds of each file's tests, by tier."""
        self._path = path
        self._recorded_s: dict[str, dict[str, int]] = json.loads(path.read_text())
        self._measured_s: Counter[tuple[str, str]] = Counter()

    @pytest.hookimpl(trylast=True)
    def pytest_collection_modifyitems(self, items: list[pytest.Item]) -> None:
        """Runs after the deselection. The tests of a file keep their order."""
        durations_s: Counter[str] = Counter()
        for tier, file in set(map(_get_tier_and_file, items)):
            durations_s[file] += self._recorded_s[tier].get(file, _DEFAULT_DURATIONS_S[tier])
        items.sort(key=lambda item: -durations_s[_get_tier_and_file(item)[1]])

    def pytest_runtest_logreport(self, report: pytest.TestReport) -> None:
        self._measured_s[_get_tier_and_file(report)] += report.duration

    def pytest_sessionfinish(self, session: pytest.Session) -> None:
        if not session.config.option.record_durations or hasattr(session.config, "workerinput"):
            return
        for (tier, file), duration_s in self._measured_s.items():
            self._recorded_s[tier][file] = round(duration_s)
        for tier, durations_s in self._recorded_s.items():
            self._recorded_s[tier] = {
                file: duration_s
                for file, duration_s in durations_s.items()
                if duration_s != _DEFAULT_DURATIONS_S[tier] and (session.config.rootpath / file).exists()
            }
        self._path.write_text(json.dumps(self._recorded_s, indent=1, sort_keys=True) + "\n")
