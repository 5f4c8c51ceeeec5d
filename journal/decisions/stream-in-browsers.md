# The stream in browsers, behind nginx and in line readers

`EventSource` cannot send an `Authorization` header.

| Option | Verdict |
| --- | --- |
| The token in the URL | It lives for a year, and would reach proxy logs. |
| A cookie | Browsers block it when the page has another origin, and it would make `Access-Control-Allow-Origin: *` unsafe. |
| `fetch` with a parser in the page | It works now that the API allows any origin, but every page needs a parser. |
| A single-use ticket | The gateway's workers would have to share state. |
| **A signed ticket for 60 s** | Chosen. Its key derives from the node's private key, so workers share nothing. It opens only the batch stream, and the token's expiry and revocation still apply. |

A ticket that leaks within its minute lets another party read the stream until the token ends. Alerts are what every token
may read, and that party uses the token's own stream limit.

For nginx, one response header turns the buffer off. Padding events until they fill the buffer was the alternative, at 4 kB a
heartbeat for every subscriber.

Splitting every batch into several `data:` lines is valid in server-sent events, but the public interface promises one line and
shell readers rely on it. So it is a separate format. It is made by replacing two byte patterns in the encoded line, which keeps
one JSON encoder.
