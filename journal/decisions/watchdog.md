# Detecting a hung node

**Problem.** A ledger whose state-machine thread is stuck still answers heartbeats from its event loop, so its peers
think it is alive. It has to exit. A node that was merely paused must not: a restarted ledger has to recover from both
other voters, which delays the images in flight if one of them is unreachable.

| Option | Finds a stuck thread | Finds a hang that holds the GIL | Survives a pause |
| --- | --- | --- | --- |
| `faulthandler.dump_traceback_later(exit=True)`, armed again on progress | One timer for the whole process | Yes | No |
| systemd's `WatchdogSec` alone | Only if notifications depend on it | Yes | No, and the testbed has no systemd |
| A thread that counts its own checks since each progress report | Yes, by name | No | Yes |

The first option was measured with a 1 s timeout and a 1.5 s SIGSTOP. The first trial survived, which was misleading:
on resumption the timer races the thread that arms it again. Of 20 further processes, 17 exited.

**Decision.** The counting thread, for which a pause of any length is one check. It also sends systemd's notifications,
so `WatchdogSec`, at twice the timeout, covers a hang that holds the GIL. Without systemd that hang is not detected; the
node is silent, and its peers treat it as down.

The first version started the role's task before the event-loop monitor, so a role that hung before its first `await`
was never monitored. The monitor now starts first.

**The data-directory lock** is a POSIX record lock. A forked child inherits `flock`, so an orphaned worker could block
the restart of its own node.

## Failed background tasks

An exception in a `TaskSet` task was only logged. A node could therefore answer `/healthz` without its accept loop, a
dial loop, store maintenance or a pipeline worker. Making every exception fatal was rejected, because one connection or
request could then restart a node at will. A set is now either essential, and its failure exits the process, or not.

Reading every task, callback and thread for this found three faults of the opposite kind. One exception in a gateway's
handshake queue left it non-empty and unscheduled, so that worker never completed another handshake. An unexpected
exception in one call from a stream worker ended the whole gateway, and one in a status query ended the ledger. Each now
fails only its own connection or request. `InvariantError`, and any defect in a ledger write, still ends the node.
