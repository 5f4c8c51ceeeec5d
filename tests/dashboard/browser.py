"""Opens pages in Chromium on a host whose network interfaces change."""

import asyncio

import playwright.async_api

NETWORK_CHANGE_ERROR = "ERR_NETWORK_CHANGED"
"""Chromium aborts every open request when another test's cluster adds or removes an interface."""
_MAX_ATTEMPTS = 5
_RETRY_DELAY_S = 0.3


async def retry_on_network_change(page, action):
    """Await `action()`, and repeat it only if a network change aborted one of its requests."""
    failures = []
    page.on("requestfailed", lambda request: failures.append(request.failure))
    for attempt in range(_MAX_ATTEMPTS):
        failures.clear()
        try:
            await action()
        except playwright.async_api.Error as error:
            # Chromium may still be opening or reloading the error page of the previous attempt.
            is_interrupted = attempt > 0 and "interrupted by another navigation" in error.message
            is_aborted = any(NETWORK_CHANGE_ERROR in failure for failure in [error.message, *failures])
            if not (is_aborted or is_interrupted) or attempt == _MAX_ATTEMPTS - 1:
                raise
            await asyncio.sleep(_RETRY_DELAY_S)
            continue
        if not any(NETWORK_CHANGE_ERROR in failure for failure in failures):
            break


async def open_dashboard(page, url):
    await retry_on_network_change(page, lambda: page.goto(url))
    await page.wait_for_selector("#health .badge", timeout=60_000)
