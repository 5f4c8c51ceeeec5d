"""What keeps a watcher from submitting. It logs each problem once, and its heartbeats carry them."""

import logging

from polaris_relay.health.problems import format_count

logger = logging.getLogger(__name__)

_MAX_LOGGED_PER_UPDATE = 20
_MAX_SUMMARY_LENGTH = 1000


class ProblemSet:
    def __init__(self, log_level: int) -> None:
        self._log_level = log_level
        self._problems: dict[str, tuple[float, str]] = {}
        """By subject, the monotonic time since which it has had a problem, and the latest message."""

    def replace_problems(self, problems: dict[str, tuple[float, str]]) -> None:
        """A subject that had a problem before keeps its start time."""
        known = self._problems
        new_messages = [message for subject, (_, message) in problems.items() if subject not in known]
        for message in new_messages[:_MAX_LOGGED_PER_UPDATE]:
            logger.log(self._log_level, "%s", message)
        self._problems = {
            subject: (known.get(subject, item)[0], item[1]) for subject, item in problems.items()
        }

    def summarize_problems(self, max_start_monotonic: float) -> str | None:
        """Describe the problems that have lasted since `max_start_monotonic`."""
        if not (lasting := [item for item in self._problems.values() if item[0] <= max_start_monotonic]):
            return None
        others = f" (and {format_count(len(lasting) - 1, 'other')})" if len(lasting) > 1 else ""
        return min(lasting)[1].encode(errors="backslashreplace").decode()[:_MAX_SUMMARY_LENGTH] + others
