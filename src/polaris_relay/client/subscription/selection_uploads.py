"""Sends a request that names sky selections, and uploads them to a gateway that lacks them."""

import logging
from collections.abc import Awaitable, Callable, Sequence
from typing import TypeVar

from polaris_relay.gateway_api.sky_selections import SkySelection
from polaris_relay.model.errors import InvalidInputError, MissingSelectionError, RetryableError

logger = logging.getLogger(__name__)

T = TypeVar("T")
_UNKNOWN_PARAMETER_MESSAGE = "invalid query parameter"


class UploadRequiredError(Exception):
    """Ends a race between gateways, so that a large upload goes to one of them and has its own timeout."""

    def __init__(self, url: str, selection: SkySelection) -> None:
        self.url = url
        self.selection = selection


class SelectionUploader:
    def __init__(
        self, selections: Sequence[SkySelection], upload: Callable[[str, SkySelection], Awaitable[None]]
    ) -> None:
        self._selections = selections
        self._upload = upload

    async def check_request(self, url: str, request: Awaitable[T]) -> T:
        """Return the result of `request`. Raises UploadRequiredError if `url` lacks a selection."""
        try:
            return await request
        except MissingSelectionError as error:
            for selection in self._selections:
                if selection.digest in str(error):
                    raise UploadRequiredError(url, selection) from error
            raise
        except InvalidInputError as error:
            if self._selections and _UNKNOWN_PARAMETER_MESSAGE in str(error):
                raise RetryableError(f"{url}: its release has no watch lists or regions") from error
            raise

    async def race_with_uploads(
        self, urls: Sequence[str], race: Callable[[Sequence[str]], Awaitable[T]]
    ) -> T:
        """Repeat `race` after each upload. It leaves out a gateway that fails an upload or loses it again."""
        uploads: set[tuple[str, str]] = set()
        while True:
            try:
                return await race(urls)
            except UploadRequiredError as required:
                url, selection = required.url, required.selection
            urls = [other_url for other_url in urls if other_url != url]
            try:
                if (url, selection.digest) in uploads:
                    raise RetryableError(f"{url}: evicted the {selection.kind} directly after its upload")
                uploads.add((url, selection.digest))
                logger.info("uploading the %s to %s: %d bytes", selection.kind, url, len(selection.document))
                await self._upload(url, selection)
                urls = [url, *urls]
            except RetryableError as error:
                if not urls:
                    raise
                logger.info("upload failed: %s", error)
