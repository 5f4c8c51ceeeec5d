import asyncio

from aiohttp import test_utils, web

from polaris_relay.runtime.http import create_error_middleware
from tests.polling import wait_until


async def test_disconnection_inside_a_request_body_logs_no_traceback(caplog):
    tasks = []

    async def read_body(request):
        tasks.append(asyncio.current_task())
        return web.Response(body=await request.read())

    app = web.Application(middlewares=[create_error_middleware(400)])
    app.router.add_post("/", read_body)
    await (runner := web.AppRunner(app)).setup()
    await web.SockSite(runner, listener := test_utils.get_unused_port_socket("127.0.0.1")).start()
    _, writer = await asyncio.open_connection(*listener.getsockname())
    writer.write(b"POST / HTTP/1.1\r\nHost: localhost\r\nContent-Length: 2\r\n\r\n{")
    await wait_until(lambda: tasks)
    writer.close()
    await wait_until(tasks[0].done)
    await runner.cleanup()
    assert "Traceback" not in caplog.text
