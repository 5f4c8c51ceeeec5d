"""The timeout and the retries of one call of the ingest client."""

import asyncio
import contextlib
import logging
import time
from collections.abc import AsyncIterator, Awaitable, Callable
from typing import TypeVar

from polaris_relay.model.errors import RetryableError, UploadRequiredError
from polaris_relay.model.identifiers import ObjectKey

logger = logging.getLogger(__name__)

FAILURE_TIMEOUT_S = 30.0
"""Without an explicit `timeout_s`, a call raises RetryableError after failing continuously for this long."""
_MIN_RETRY_DELAY_S = 0.02
_USUAL_RETRY_DELAY_S = 0.25
_MAX_RETRY_DELAY_S = 2.5
"""Half of the time for which a request keeps its position in the summit's queue for space."""
_DELAY_PER_FAILING_S = 0.05
"""The delay grows with the duration of a failure, because a full summit makes every camera retry."""

T = TypeVar("T")


class Retries:
    def __init__(self, object_key: ObjectKey, timeout_s: float | None) -> None:
        self._object_key = object_key
        self._timeout_s = timeout_s
        self._last_error: RetryableError | None = None
        self.count_progress: Callable[[], int] = int
        """FAILURE_TIMEOUT_S restarts whenever its result grows."""
        self.explain_wait: Callable[[], Awaitable[str]] | None = None
        """Set while the call waits for a milestone."""

    @property
    def failure_timeout_s(self) -> float | None:
        return FAILURE_TIMEOUT_S if self._timeout_s is None else None

    @contextlib.asynccontextmanager
    async def limit_time(self) -> AsyncIterator["Retries"]:
        """Raise RetryableError, with the last obstacle, once `timeout_s` has passed."""
        try:
            async with asyncio.timeout(self._timeout_s):
                yield self
        except TimeoutError:
            obstacle = await self.explain_wait() if self.explain_wait else self._last_error
            message = (
                f"{self._object_key} timed out after {self._timeout_s:g} s: {obstacle or 'still in progress'}"
            )
            raise RetryableError(message) from None

    async def retry_operation(self, operation: Callable[[], Awaitable[T]]) -> T:
        progress_count, failure_time, delay_s = -1, 0.0, _MIN_RETRY_DELAY_S
        self.explain_wait = None
        while True:
            try:
                return await operation()
            except UploadRequiredError:
                raise
            except RetryableError as error:
                self._last_error, previous_count, progress_count = (
                    error,
                    progress_count,
                    self.count_progress(),
                )
                if progress_count > previous_count:
                    failure_time = time.monotonic()
                    logger.warning("%s; retrying", error, extra={"image_id": self._object_key.object_id})
                elif self._timeout_s is None and time.monotonic() - failure_time > FAILURE_TIMEOUT_S:
                    raise
            await asyncio.sleep(delay_s)
            limit_s = max(_USUAL_RETRY_DELAY_S, (time.monotonic() - failure_time) * _DELAY_PER_FAILING_S)
            delay_s = min(2 * delay_s, limit_s, _MAX_RETRY_DELAY_S)
