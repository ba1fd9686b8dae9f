"""Hands the process over to the `retune` command, and so sheds all that the package has loaded."""

import os
import sys
from typing import NoReturn

from retune._command import COMMAND


def main() -> NoReturn:
    os.execv(COMMAND[0], [*COMMAND, *sys.argv[1:]])


if __name__ == "__main__":
    main()
