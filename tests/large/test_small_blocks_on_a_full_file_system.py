"""C77 with blocks of 16 KiB, of which a full file system fails thousands. On crowded cores this comes near its limit of time."""

import sys
from pathlib import Path

sys.path.append(str(Path(__file__).parents[1] / "storage"))

from test_full_file_system import feed_one_source_late  # noqa: E402


def test_privileged_a_late_source_of_small_blocks_gets_the_room_that_is_freed(bed):
    feed_one_source_late(bed, frame=8, frames=5000)
