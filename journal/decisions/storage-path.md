# The storage half of the data path

## Problem

A forwarding hop of 0.3.0 took 10 to 22 core-seconds per GB, where a Python probe that only decrypts, hashes, writes, syncs and
encrypts takes about 2. On the storage side each byte was copied through shared memory to a store process, hashed twice (once in
64 KiB calls), written through the page cache, read back if it had arrived out of order, and read and hashed again by a worker.

All figures are from one shared 32-core virtual machine at a load average of 30 to 130. CPU times varied by up to 2 times between
runs and wall times by 4, so only the large differences mean anything.

## Steps

`benchmarks/file_store.py`, 32 files of 32 MB in 4 MiB chunks, three runs, core-seconds for the 1.02 GB:

| Step | ext4 | tmpfs |
| --- | --- | --- |
| Store process | 5.83, 2.45, 2.83 | 2.59, 2.55, 3.38 |
| Threads in the relay (d90f686) | 1.87, 1.93, 1.89 | 1.73, 2.47, 1.56 |
| XXH3 block digests, reordering in memory, direct I/O (528eccd) | 0.56, 0.56, 0.57 | 1.09, 1.19, 0.98 |

Direct I/O does nothing on tmpfs, so that column separates the last row: about 0.7 comes from hashing and reordering, and on ext4
another 0.6 from direct I/O. The floor is BLAKE3 (0.22) plus XXH3 (0.04) plus the kernel's write.

The first step alone made the wall time worse (2.4 to 3.4 s against 1.6 to 2.8 s on ext4). BLAKE3 releases the interpreter lock
for every 64 KiB block.

### Block digests

| One 4 MiB chunk | Core-s/GB | GB/s in 8 threads | Context switches for 800 chunks |
| --- | --- | --- | --- |
| BLAKE3, one call | 0.22 | 9.2 | 91 |
| BLAKE3 of each block | 0.28 to 0.33 | 3.4 | 2,474 |
| XXH3-128 of each block | 0.04 | 26 | 101 |
| `zlib.crc32`, one call | 0.38 | not run | not run |

- **BLAKE3's own subtrees** would give block digests and the file digest in one pass. The Python binding does not expose chaining
  values.
- **No block check at the receiver** is truly one pass, but a sender's bit rot would be acknowledged, forwarded, and found only by
  the file digest, and a partial file could not be recovered block by block.
- **XXH3** was chosen. It is strictly a second pass, at a sixth of the cost. Block digests never protected against an adversary:
  the sender computes them, and AES-GCM authenticates the frame. Both kinds have 16 bytes, so the wire and table layouts are
  unchanged, and a digest is valid if it is of either kind.

### Forwarding from memory

The first version kept the old rule: the driver cached a chunk when its write returned. Counters at base showed 798 reads from
the file for 1,171 chunks. The thread that wrote a chunk was still hashing while another thread's reply already listed its blocks,
so the sender asked first. Caching in the writer thread, in the same critical section that marks the blocks as held, left no read.
A full cache now refuses new chunks. Evicting the oldest would evict exactly the chunks that are sent next.

### Threads for each file

Chunks arrive file by file, so all eight writers worked on one file, and `perf` showed 13% of a relay's CPU spinning on its inode
lock on tmpfs. Now two calls run for a file, their writes take a mutex, and the rest form groups of up to 16 MiB: 1,195 chunks
took 456 syncs. One call at a time would be simpler, but would not overlap the write and the hash of a single large file.

### Pixels for the workers

Direct I/O alone would make each worker read the device into fresh pages. The relay therefore copies a science file into a reused
memory file while it hashes it. Skipping the worker's hash for a file on disk was rejected: bit rot between the relay's check and
the worker's read would give wrong alerts. The gain of the copy was not timed by itself.

## Result for a hop

Camera to summit, base and main on loopback, one relay a site, 48 files of 32 MB, calibration frames, no scrubbing, with the probe
run just before. Core-seconds per GB, three images each (b553ed2):

| | Forwarding (base) | Probe | Ratio | Receiving (main) | Probe |
| --- | --- | --- | --- | --- | --- |
| ext4 | 2.95, 2.86, 2.83 | 1.69 | 1.7 | 1.85, 1.84, 1.81 | 1.03 |
| tmpfs | 3.13, 3.18, 3.08 | 2.20 | 1.4 | 2.19, 2.29, 2.21 | 1.58 |

The store's threads account for 0.75 of that on ext4. A wrong reading on the way: `confirm_share` seemed to cost 0.3 per GB. It was
the scrubber, which reads the first object of a new cluster at once.

## The collapse under a backlog

On separate virtual machines, with 320 kB files, relays never recovered from a 60 s outage once the store shared their process. One
iteration of the event loop took about a second. The wrong guess was that a thread should fetch its next call itself, so as not to
wait for a busy loop. Sixteen such threads took the interpreter lock after each of the loop's system calls, and repeated queries
kept them supplied. Three changes went in together (ddc5653), and were not timed separately:

- A thread gets its next call from the loop, as the channels of the store process did. A slow loop now throttles the store, and
  its batches grow.
- A query uses a snapshot of the index and one `stat` for each held file. Before, it built paths and locks, and listed three
  directories; `os.listdir` releases the interpreter lock for every entry.
- Every whole file under 512 KiB goes through the batch writer.

## Small files

10,000 files of 10 kB, `benchmarks/goodput.py`, ext4, single runs, Mb/s overall and sustained. The target was rsync's 218 overall,
and 0.3.0 had 117 and 172 on a quieter machine.

| Variant | Load | Mb/s |
| --- | --- | --- |
| Threads in the relay | 29 | 93, 118 |
| Three system calls fewer for each file, batched reads | 32 | 105, 139 |
| The same with 4 writer threads in place of 2 | 61 | 107, 161 |
| 3 threads and a switch interval of 0.3 ms | 72 | 88, 120 |

The target is missed. Reconnection takes 1.5 s of the 3.7 s that it allows, which leaves 0.43 ms a file for each of two relays. The
receiver's event loop alone takes about that, and the store 0.35 ms when it runs alone. Reaching it needs several files in one frame
and one custody entry.

Frames of 60 MB (`benchmarks/data_path.py`) reached main in 0.91 and 1.03 s with 0.3.0, in 1.32 s with the new streams and the store
process, and in 1.45 to 1.9 s with the store in the relay, before the fix of the collapse. The store's threads were 16% of that CPU
time and the event loop 57%.

## Frames of 60 MB

After the fix of the collapse, 189 files of 315 kB reached `main` in a median of 2.46 s against 1.83 s for 0.3.0 (8 frames each, ext4,
load 130). `py-spy --gil` put two thirds to three quarters of a relay's samples on the event loop, and a tenth to a sixth on the writer
threads. The largest single item was `send` of small frames. A relay at `base` sent 12 empty frames for each chunk, and about 3 for messages.

Runs differed by more than any change, so each candidate got a switch that one running cluster read before every frame. All 32
combinations of five switches ran twice, and a linear regression on the logarithms gave each effect by itself. RAM disk, stand-in profile
(1 Gb/s, 150 ms, 1% loss, MTU 1500), two relays a site, calibration frames, load 35 to 100. The standard error is 3 to 7 points for
times and 2 to 3 for CPU.

| Change | Last file at `base` | At `main` | CPU of `summit`, `base`, `main` | Kept |
| --- | --- | --- | --- | --- |
| Signals, queries and stored files at most every 20 ms | -10% | -9% | -4%, -9%, -13% | Yes |
| Frames under 512 KiB on the event loop, from 128 KiB | -7% | -4% | -5%, -6%, -7% | Yes |
| At most 250 empty frames a second, two series | -12%, -5% | -8%, -7% | 0 to -1%, -2 to -3%, -5% | Yes |
| Small uploads through the batch writer | -1% | +1% | -8%, -1%, -2% | Yes |
| 16 uploads for each relay instead of 8 | -3% | -1% | -6%, -1%, 0% | No: twice the TLS handshakes |
| Upload reports every 20 ms | +6% | +4% | +1%, +4%, +2% | No |
| One batch writer thread instead of three | -2% | -1% | -1%, 0%, 0% | No |
| Eight of them (32 frames, ext4) | +5% | +3% | 0% | No |
| No health probe task in an upload's first 0.25 s | +7% | +2% | Client 0% | No |
| No pacing limit for fresh chunks | +3% | +2% | -1%, -1%, +1% | No |

The wrong guess was the store: halving an upload's system calls saved CPU at the summit and no measurable time. The limit on empty frames showed
nothing in a first series of 32 frames on ext4 (+2% at `main`), and its effect on the slowest images was not measured. The upload log's
single `INSERT` for a batch had no switch.

The two releases in alternating runs of `benchmarks/data_path.py`, seconds as minimum, median and maximum:

| Disk, frames, load | Release | Last file at `base` | First at `main` | Last at `main` | Median CPU of the three sites |
| --- | --- | --- | --- | --- | --- |
| RAM, 24, 83 to 114 | 0.3.0 | 0.61, 0.90, 1.49 | 0.15, 0.26, 0.47 | 0.99, 1.31, 2.18 | 0.85, 0.94, 0.98 |
| | 0a32ec4 | 0.59, 0.66, 0.99 | 0.31, 0.36, 0.51 | 1.18, 1.35, 1.80 | 0.69, 1.02, 0.97 |
| ext4, 12, 63 to 93 | 0.3.0 | 0.65, 0.78, 1.34 | 0.21, 0.29, 0.37 | 1.02, 1.23, 1.77 | 0.90, 1.02, 1.09 |
| | 0a32ec4 | 0.66, 0.76, 0.88 | 0.35, 0.41, 0.56 | 1.28, 1.39, 1.58 | 0.86, 1.18, 1.17 |

Up to `base`, the regression is gone. The long link is still about one round trip slower than in 0.3.0, already for the first file. That
points at the streams' congestion windows and not at a cost for each file, but the cause is not established. Pipeline runs were not measured.

## A nearly full disk

On a 4 GB ext4 image with 790 MB free in 256 KiB holes, 512 MB cost the store process 1.2 to 5.4 core-seconds (1.9 to 4.1 when
empty), and direct I/O 0.28 to 0.32 (0.27 to 0.31), at no lower rate. This does not reproduce the slowdown of the real-size runs, so
its cause is not established. Preallocation was not tried, since there was nothing left for it to gain here.

## Rules at c8e09593

The manual states the contract. These are the details of the implementation at c8e09593.

### The path of a chunk

The store runs in threads of the relay's process, and the event loop decides what happens to a chunk.

1. A data stream decrypts the chunk into a reused, page-aligned buffer.
2. A writer thread checks the block digests, writes the blocks and their table entries, syncs the file, and extends the file digest.
3. The relay signals custody, and the next hop is sent the same buffer. Backlog and retransmissions are read from the file.

Only custody, reports and the reply to an upload always wait for the sync. Of a file of over 64 KiB:

| Content | Forwarded | Processed |
| --- | --- | --- |
| A fresh chunk that is the whole file | Once the file digest has matched | Likewise |
| Another fresh chunk | Once its block digests have matched | Once the file digest has matched, if the file has a copy in memory. Otherwise when it is durable. |
| An upload | Once the file digest has matched. If the camera states it first, all parts but the last leave as they arrive. | |

**Direct I/O.** Writes of 512 KiB or more bypass the page cache (`O_DIRECT`), as do verification and the reads of pushed files. If the
file system rejects that, the relay uses the page cache. It syncs in either case.

**Pixels for the pipeline.** A relay copies a science file of 4 MiB or more that it is going to process into a reused memory file, so the worker neither
reads nor hashes it. References, smaller files and those that find no memory go through the page cache, and the worker checks their digests. Only the
built-in pipeline uses the copy, because a plug-in may open the stored file through `Image.path`.

| Pool | Threads | Work |
| --- | --- | --- |
| Urgent write | 16 | Uploads and fresh chunks |
| Bulk write | 8 | All other chunks |
| Urgent read, bulk read | 4 each | Chunks to send. Path look-ups for the pipeline go first. |
| Query | 4 | Custody queries, manifests, deletion, maintenance. Look-ups that no alert waits for go last. |
| Confirmation | 4 | Share queries, which read every file after the loss of the catalog |
| Verification | 4 | Scrubbing and `polaris verify`. Transfers of the file continue meanwhile. |

- **Group commit.** Nothing waits for a group to fill. The chunks that wait for a file's two threads share one sync, up to 16 MiB.
- **Device queue.** At most three writes, syncs or reads of chunks of files over 4 MiB run at once, so that the syncs of small images wait for little.
- **Staging.** An upload, and a file that arrives in one chunk, is written under a temporary name, checked, synced and renamed. Up to 128 waiting
  files under 512 KiB, of any images, share a call and the syncs of their directories. Waiting confirmations share the sync of their manifests and one commit.
- **Write order.** Queued fresh chunks are written oldest image first, except that those past an image's first 16 MiB in the queue follow all others. No bulk write starts while one is queued.
- **Fairness to the event loop.** A thread gets its next call only from the event loop, so a backlog of calls cannot starve the loop of the interpreter lock.
- **One writer.** The store locks the data directory, so a restarted relay waits for its predecessor's last write.

### Memory

A relay has one budget for all pixels in its memory: 768 MiB, plus 64 MiB for each pipeline worker.

| Use | Share of the budget | When it has no memory |
| --- | --- | --- |
| Uploads and received chunks that are not durable yet | All that is free, and at least 128 MiB | An upload waits before its first byte is read. A chunk is refused and sent again. |
| Chunks to forward, for 2 s | Up to 320 MiB | They are read from the file. |
| Chunks that wait for the file digest, for 2 s | Up to 128 MiB | They are read from the file. |
| Copies for the pipeline | Up to 64 MiB for each worker | The worker reads the file. |
| Transit cache | The rest | The sender is refused. |

The buffers of frames that are being encrypted or sent count too, and displace the last four uses. Idle buffers are kept for reuse in
whatever the other uses leave of the budget.

## Allocator settings

The re-execution with `PYTHONMALLOC=malloc`, interning, `GLIBC_TUNABLES`, `mallopt`, the trimming thread, `MADV_REMOVE` and worker
recycling served a growth limit of 16 MiB, which is withdrawn. What remains has a measurement: the cycle collector's schedule
([memory-growth.md](memory-growth.md)), and a worker's retention of its heap between jobs, which it releases after 120 s of idleness.

Without them, the resident memory of a relay over 700 images of 24 files of 320 kB was 92 to 94 MiB after 50 images, 98 to 102 after
500, and 99 to 102 after 700. That is a plateau over minutes. Two whole nights were not run.
