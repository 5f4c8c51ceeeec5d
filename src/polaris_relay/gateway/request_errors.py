"""The reply to a request that the HTTP parser refuses before any route sees it."""

from aiohttp import web
from aiohttp.http_exceptions import LineTooLong

from polaris_relay.gateway_api.stream import FILTER_LENGTH_MESSAGE
from polaris_relay.model.api import ErrorBody
from polaris_relay.runtime.http import create_json_response


class SubscriberRequestHandler(web.RequestHandler):
    __slots__ = ()

    def handle_error(
        self,
        request: web.BaseRequest,
        status: int = 500,
        exc: BaseException | None = None,
        message: str | None = None,
    ) -> web.StreamResponse:
        if not isinstance(exc, LineTooLong):
            return super().handle_error(request, status, exc, message)
        text = f"the URL or a header exceeds {self.max_line_size} bytes; {FILTER_LENGTH_MESSAGE}"
        response = create_json_response(ErrorBody(text), status)
        response.force_close()
        return response
