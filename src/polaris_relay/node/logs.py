"""Structured logs: one JSON object per line on stderr, with every `extra` field, such as image_id."""

import asyncio
import json
import logging
import os
from datetime import UTC, datetime
from typing import Any, NoReturn

from polaris_relay.protocol.message_history import format_history
from polaris_relay.runtime.tasks import FATAL_CONTEXT_KEY

_STANDARD_ATTRIBUTES = {*vars(logging.makeLogRecord({})), "message", "asctime"}


class JsonFormatter(logging.Formatter):
    def __init__(self, node_name: str) -> None:
        super().__init__()
        self._node_name = node_name

    def format(self, record: logging.LogRecord) -> str:
        entry = {
            "time": datetime.fromtimestamp(record.created, UTC).isoformat(timespec="milliseconds"),
            "level": record.levelname.lower(),
            "node": self._node_name,
            "logger": record.name.removeprefix("polaris_relay."),
            "message": record.getMessage(),
            **{key: value for key, value in vars(record).items() if key not in _STANDARD_ATTRIBUTES},
        }
        if record.exc_info:
            entry["exception"] = self.formatException(record.exc_info)
        return json.dumps(entry, default=str)


def configure_logging(node_name: str, level: str = "info") -> None:
    handler = logging.StreamHandler()
    handler.setFormatter(JsonFormatter(node_name))
    logging.basicConfig(level=logging.WARNING, handlers=[handler], force=True)
    logging.getLogger("polaris_relay").setLevel(level.upper())
    logging.captureWarnings(True)


def exit_after_crash(error: BaseException | None) -> NoReturn:
    """Exit without joining threads, which may wait for the failed one. Recovery is as after kill -9."""
    logging.getLogger(__name__).critical(
        "node crashed", exc_info=error, extra={"recent_messages": format_history()}
    )
    os._exit(1)


def handle_loop_exception(loop: asyncio.AbstractEventLoop, context: dict[str, Any]) -> None:
    """Exit if an essential task has failed. Log any other exception, such as that of one connection."""
    if context.get(FATAL_CONTEXT_KEY):
        exit_after_crash(context["exception"])
    loop.default_exception_handler(context)
