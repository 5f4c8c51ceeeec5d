"""Opens the dashboard in Chromium on a host whose network interfaces change."""

import playwright.async_api

NETWORK_CHANGE_ERROR = "ERR_NETWORK_CHANGED"
"""Chromium aborts every open request when another test's cluster adds or removes an interface."""
_MAX_ATTEMPTS = 5


async def open_dashboard(page, url):
    """Load the page until it has rendered. Only a load that a network change aborted is repeated."""
    failures = []
    page.on("requestfailed", lambda request: failures.append(request.failure))
    for attempt in range(_MAX_ATTEMPTS):
        failures.clear()
        try:
            await page.goto(url)
        except playwright.async_api.Error as error:
            # Chromium may still be opening the error page of the previous attempt.
            is_interrupted = attempt > 0 and "chrome-error://" in error.message
            if NETWORK_CHANGE_ERROR not in error.message and not is_interrupted:
                raise
            continue
        if not any(NETWORK_CHANGE_ERROR in failure for failure in failures):
            break
    await page.wait_for_selector("#health .badge", timeout=60_000)
