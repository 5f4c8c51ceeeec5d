"""The client's choice of a gateway when some lack a selection, refuse it or run an earlier release."""

import pytest

from polaris_relay.client.subscription.gateways import _race_urls
from polaris_relay.client.subscription.selection_uploads import SelectionUploader
from polaris_relay.gateway_api.sky_selections import SelectionKind, SkySelection
from polaris_relay.model.errors import (
    InvalidInputError,
    LimitExceededError,
    MissingSelectionError,
    RetryableError,
)

SELECTIONS = [SkySelection(kind, kind.encode()) for kind in SelectionKind]


async def race_gateways(urls):
    """Return the URL that answers and the uploads. Each URL names the behavior of its mock gateway."""
    uploads = []

    async def upload_selection(url, selection):
        if url == "full":
            raise LimitExceededError("quota")
        uploads.append((url, selection.kind))

    async def send_request(url):
        if url == "old":
            raise InvalidInputError("old: invalid query parameter 'watchlist': expected start or filter")
        for selection in SELECTIONS:
            if url == "evicting" or (url, selection.kind) not in uploads:
                raise MissingSelectionError(f"this gateway lacks {selection.digest}")

    uploader = SelectionUploader(SELECTIONS, upload_selection)
    url, _ = await uploader.race_with_uploads(
        urls, lambda urls: _race_urls(urls, lambda url: uploader.check_request(url, send_request(url)))
    )
    return url, uploads


async def test_uploads_go_to_the_first_gateway_that_keeps_them():
    assert await race_gateways(["old", "full", "evicting", "good", "spare"]) == (
        "good",
        [("evicting", "watchlist"), ("good", "watchlist"), ("good", "region")],
    )


@pytest.mark.parametrize(
    ("url", "message"), [("old", "has no watch lists"), ("full", "quota"), ("evicting", "evicted")]
)
async def test_failure_of_the_only_gateway_is_retryable_and_named(url, message):
    with pytest.raises(RetryableError, match=message):
        await race_gateways([url])
