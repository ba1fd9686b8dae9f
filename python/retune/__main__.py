"""The `retune` command, which is the same code as the Rust binary."""

import signal
import sys

from retune import _native
from retune.cluster import COMMAND


def main() -> int:
    # Python's own handler would only set a flag, which the command never looks at.
    signal.signal(signal.SIGINT, signal.SIG_DFL)
    return _native.main(COMMAND, ["retune", *sys.argv[1:]])


if __name__ == "__main__":
    sys.exit(main())
