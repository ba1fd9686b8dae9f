"""Shares the machine's cores out among the timed tests of one run, so that no two have the same."""

import contextlib
import fcntl
import os
import time


@contextlib.contextmanager
def own_cores(count, folder):
    """Waits for so many cores, or all if there are fewer, that no other test has. Each has a file in `folder` to lock."""
    usable, ours = sorted(os.sched_getaffinity(0)), []
    with contextlib.ExitStack() as held:
        with open(folder / "cores.lock", "w") as turn:
            # Only one test gathers cores at a time, so one that needs many is not overtaken for ever.
            fcntl.flock(turn, fcntl.LOCK_EX if count else fcntl.LOCK_UN)
            while len(ours) < min(count, len(usable)):
                for core in [it for it in usable if it not in ours]:
                    if len(ours) < count and lock(folder / f"core{core}.lock", held):
                        ours.append(core)
                time.sleep(0.02)
        yield sorted(ours)


def lock(path, held):
    """Whether the file was free. It then stays locked until `held` is closed."""
    with contextlib.ExitStack() as attempt, contextlib.suppress(BlockingIOError):
        file = attempt.enter_context(open(path, "w"))
        fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        # Closing is not enough, since a process that the test has forked may still have the file open.
        attempt.callback(fcntl.flock, file, fcntl.LOCK_UN)
        held.push(attempt.pop_all())
        return True
    return False
