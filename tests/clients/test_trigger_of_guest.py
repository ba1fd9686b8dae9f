"""A trigger holds none of the host's input once the guest that it reads has ended."""

from burst_kit import PROGRAMS
from cleaned_search import write_cleaned_search
from files_kit import Shell
from testbed import Reader, eventually


def test_the_host_goes_on_after_a_fault_of_a_searching_guest(bed):
    shell = Shell.of_cluster(bed, 3, disk="128MiB")
    write_cleaned_search(bed.folder)
    shell.does(f"submit {PROGRAMS}/kestrel.toml -D antennas=8 -D channels=64 -D beams=8 -D integrate=16")
    shell.does("add g.toml")
    beams = Reader(bed.cluster, "beams")
    bed.processes["feed"] = shell.start("feed antennas --sky 1 --until 25000000 --close")
    for _ in range(2):
        succeeded, said = shell.tries("trigger g.scores")
        assert not succeeded and "failed at position" in said, said
    assert eventually(lambda: beams.tokens > 24000, 60), (beams.tokens, bed.waiting_for())
