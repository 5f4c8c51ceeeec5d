"""A process that kills a local cluster's nodes when their supervisor ends, even by SIGKILL.

Standard input lists process group IDs, one per line: a positive number registers a group and its negation
removes the group. The kernel closes that pipe when the supervisor ends.
"""

import contextlib
import os
import signal
import sys


def reap_process_groups() -> None:
    group_ids: set[int] = set()
    for group_id in map(int, sys.stdin):
        if group_id > 0:
            group_ids.add(group_id)
        else:
            group_ids.discard(-group_id)
    for group_id in group_ids:
        with contextlib.suppress(ProcessLookupError, PermissionError):
            os.killpg(group_id, signal.SIGKILL)


if __name__ == "__main__":
    reap_process_groups()
