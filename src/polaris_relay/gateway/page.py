"""The files of the page for scientists. They need no token, because the page gets its data from the API."""

import functools
from pathlib import Path

from aiohttp import web

from polaris_relay.gateway.subscription import get_transport

_STATIC_DIRECTORY = Path(__file__).with_name("static")
_DASHBOARD_DIRECTORY = Path(__file__).parents[1] / "dashboard" / "static"
_PATHS = {path.name: path for path in _STATIC_DIRECTORY.iterdir()} | {
    name: _DASHBOARD_DIRECTORY / name for name in ("base.css", "dom.js", "format.js", "icon.svg")
}
_CONTENT_TYPES = {".html": "text/html", ".css": "text/css", ".js": "text/javascript", ".svg": "image/svg+xml"}
_HEADERS = {
    "Content-Security-Policy": "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self'; "
    "img-src 'self' blob:; form-action 'none'; frame-ancestors 'none'; base-uri 'none'",
    "Referrer-Policy": "no-referrer",
    "X-Content-Type-Options": "nosniff",
    "Cache-Control": "no-cache",
}


def add_page_routes(app: web.Application) -> None:
    app.router.add_get("/", _get_page)
    app.router.add_get("/static/{name}", _get_static_file)


@functools.cache
def _read_file(name: str) -> bytes:
    return _PATHS[name].read_bytes()


def _create_response(body: bytes, suffix: str) -> web.Response:
    return web.Response(body=body, content_type=_CONTENT_TYPES[suffix], charset="utf-8", headers=_HEADERS)


async def _get_page(request: web.Request) -> web.Response:
    """The attribute tells the page whether its `polaris subscribe` command needs --ca-certificate."""
    page = _read_file("index.html")
    if get_transport(request).is_public:
        page = page.replace(b'data-authority="cluster"', b'data-authority="public"')
    return _create_response(page, ".html")


async def _get_static_file(request: web.Request) -> web.Response:
    if (name := request.match_info["name"]) not in _PATHS:
        raise web.HTTPNotFound
    return _create_response(_read_file(name), _PATHS[name].suffix)
