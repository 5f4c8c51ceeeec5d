# The first start on a small machine

We installed the package as a new user would, and pinned each run to two cores. Other work shared those cores: the
32-core machine had a load average of 28 to 73.

## Compilation

After a fresh installation, the four relays of `base` and `main` each compiled the same numba loops, while the other
nodes started. `polaris cluster up` and the scenarios now compile them once, before any node starts.

Seconds until `cluster.json` appears, with 14 nodes, proxy links and an empty numba cache, in alternating runs:

| Variant | Runs |
| --- | --- |
| Each relay compiles | 54, 45, 54 |
| One compilation first (chosen) | 27, 33, 30 |

Later starts pay for one more process that loads the cached code. We did not build the alternative, a file lock among
the relays, because a paused holder would block the others.

## A wrong guess

On conda's Python 3.14, a relay was still compiling when the 180 s start-up limit expired, so we blamed compilation
alone. The next run timed out too. conda's builds lack `socket.TCP_NOTSENT_LOWAT`, and the gateway crashed on every
connection. Comparing the `os` and `socket` attributes that we use with that interpreter also found `os.memfd_create`,
whose absence had silently disabled the transit cache. Both now work without the attribute.

## The packet emulator on two cores

| `polaris demo` | Alert latency, s | Result |
| --- | --- | --- |
| `proxy`, Python 3.11 | 4 to 31 | Passed |
| `proxy`, Python 3.14 | 5 to 28 | Passed |
| `netns`, Python 3.11 | 47 to 146 | Failed: 5 of 8 batches late |
| `netns`, Python 3.14 | 7 to 221, and one batch outstanding at the end | Failed |

The forwarders run at niceness -10 and the pipeline workers at +10. In the failed run channels were reset repeatedly,
and `base` took 191 s to process an image that it held. We infer that the forwarders starved the nodes.
