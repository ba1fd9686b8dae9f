"""The letters in an angle say what its numbers are."""

import struct

import pytest
from guards_kit import PROJECT
from testbed import require


def check_declination(bed, angle, packed):
    bed.start(2)
    small = [word for it in ["antennas=4", "channels=16", "beams=1", "integrate=4"] for word in ["-D", it]]
    require(bed.run("submit", PROJECT / "programs/kestrel.toml", *small).returncode == 0, "a run")
    require(bed.run("feed", "antennas", "--sky", "1", "--until", "4096", "--close").returncode == 0, "input")
    (bed.folder / "beams.txt").write_text(f"03h32m59.4s {angle}\n")
    read = bed.run("read", "beams", "--to", bed.folder / "beam.fil", "--pointings", bed.folder / "beams.txt")
    if read.returncode:
        require(angle in read.stderr, "a refusal of the angle")
        return
    header = (bed.folder / "beam.fil").read_bytes()
    assert struct.unpack_from("<d", header, header.index(b"src_dej") + 7)[0] == packed


@pytest.mark.open_bug("A70")
def test_seconds_of_arc_are_not_taken_for_minutes(bed):
    check_declination(bed, "+54d43s", 540043)


def test_control_an_angle_with_all_its_parts(bed):
    check_declination(bed, "+54d00m43s", 540043)
