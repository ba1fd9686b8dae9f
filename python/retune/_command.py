"""The `retune` command, which is the same code as the Rust binary.

It runs as a script, outside the package. An import of the package would load NumPy, and with it more than half
of a small node's `--memory`.
"""

import os
import signal
import sys

COMMAND = [sys.executable, "-P", "-S", __file__]
"""Runs the `retune` command, whatever the PATH and the working directory."""

if __name__ == "__main__":
    # Python's own handler would only set a flag, which the command never looks at.
    signal.signal(signal.SIGINT, signal.SIG_DFL)
    sys.path.insert(0, os.path.dirname(__file__))
    sys.exit(__import__("_native").main(COMMAND, ["retune", *sys.argv[1:]]))
