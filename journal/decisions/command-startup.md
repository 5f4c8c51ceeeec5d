# Command start-up

`polaris --help` and `polaris status` should answer in 0.5 s, and the start of `polaris ingest` delays every alert of a
camera that uses the command. Nearly all of that time is imports.

The first measurements on a busy machine were 0.37 s for importing aiohttp and 0.26 s for typer with its rich help
formatter, against 0.11 s for typer alone. So `cli/main.py` imports only the selected command's module, help is plain
text, tables are aligned without rich, and the certificate-authenticated clients use `http.client`. A test fails if
`status` or `ingest` imports aiohttp, astropy, cryptography, numpy or rich.

`status` still missed the target. `python -X importtime` showed that typer 0.29.5 and later import pydantic as soon as a
command has typed options. Median CPU seconds of five alternating runs, at a load average of 100 on 32 cores:

| Variant | `--help` | `status` | `ingest`, repeated |
| --- | --- | --- | --- |
| typer 0.37.1, no bytecode cache for this package | 0.20 | 0.58 | 0.74 |
| With a bytecode cache | 0.20 | 0.58 | 0.60 |
| With a bytecode cache and typer 0.28.0 | 0.17 | 0.38 | 0.41 |

The missing bytecode cache was the first suspect, and made no measurable difference to `status`. typer is pinned below
0.29. The pin can go when typer stops importing pydantic for plain option types.
