# A client that installs in under 100 MB

A subscriber installed 816 MB, because the one distribution also holds the pipeline.

| Option | Size with dependencies | Verdict |
| --- | --- | --- |
| Extras: a small default, and `[server]` for the rest | The same as below | Rejected. `pip install .` must still give the whole product. |
| A second distribution with the modules that the client imports, numpy included | About 145 MB, by the sizes of the packages | Too large. numpy and its BLAS take 73 MB. |
| The same without numpy | **72 MB** | Chosen |

The client imported numpy only because one module held both the gateway's array encoder and the client's record decoder. They
are now `model.alert_values` and `model.alerts`. The largest remaining packages are zstandard (24 MB), fastavro (15) and
Pygments (10), which typer needs through rich.

The two distributions own the same files, so they cannot share an environment. Making the product depend on the client would
avoid that, but `pip install .` would then look for the client in a registry.
