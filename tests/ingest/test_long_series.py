"""A slice remembers its files, however many or large they are, or else says that it cannot tell."""

import numpy as np
import pytest
from files_kit import dada, voltages
from test_beyond_a_gap import feed_after_any_gaps
from test_placing_files import submitted
from testbed import eventually, require


def test_a_loop_over_20_files_that_is_run_again_doubles_nothing(bed):
    shell = submitted(bed, dict(x="i8[antenna=2]"))
    for number in range(20):
        np.save(bed.folder / f"{number}.npy", voltages(100, 2))
        shell.does(f"feed x --from {number}.npy")
    for number in range(20):
        assert "fed already" in shell.tries(f"feed x --from {number}.npy")[1]


def test_a_slice_that_has_run_out_of_room_names_the_flag_that_settles_it(bed):
    """One of 1,000 slices has little room."""
    shell = submitted(bed, dict(x="i8[antenna=1000]"))
    lines = [f"feed x --slice antenna=0 --from {number}.npy" for number in range(18)]
    for number in range(18):
        np.save(bed.folder / f"{number}.npy", voltages(10, 1))
    for line in lines[:17]:
        shell.does(line)
    assert not shell.tries(lines[1])[0]
    assert "--at 170" in shell.tries(lines[17])[1]
    assert shell.tries(f"{lines[17]} --at 170")[0]


@pytest.mark.parametrize("is_interrupted", [True, False])
def test_a_large_file_is_not_taken_for_one_that_differs_in_a_few_samples(bed, is_interrupted):
    shell, values = submitted(bed, dict(x="i8[antenna=16]"), frame=65536), voltages(65 << 16, 16)
    np.save(bed.folder / "large.npy", values)
    if is_interrupted:
        feed = shell.start("feed x --from large.npy --rate 2MB/s")
        require(eventually(lambda: bed.cluster.status()["run"]["ingested"] > 0, 30), "a first frame")
        feed.kill()
        feed.wait()
    else:
        shell.does("feed x --from large.npy --close")
    values[3000:4000] = 7
    np.save(bed.folder / "large.npy", values)
    is_fed = feed_after_any_gaps(shell, "feed x --from large.npy --close", values[0])[0]
    (bed.folder / "large.npy").unlink()
    assert is_fed == is_interrupted
    assert not is_fed or np.array_equal(bed.cluster.read("out_x").all()[-len(values) :], values)


def test_scans_of_different_times_are_not_put_side_by_side_after_twelve_scans(bed):
    shell = submitted(bed, dict(x="ci8[antenna=2]"))

    def feed(antenna, minute):
        shell.write("scan.dada", dada(voltages(100, 2), UTC_START=f"2024-01-04-10:{minute:02}:00"))
        return shell.tries(f"feed x --slice antenna={antenna} --from scan.dada")

    assert all(feed(0, minute)[0] for minute in range(12)) and feed(1, 0)[0]
    assert "another slice" in feed(1, 2)[1]
    assert feed(1, 1)[0]


def test_antennas_of_different_bands_are_not_put_side_by_side(bed):
    shell = submitted(bed, dict(x="ci8[antenna=2]"))
    shell.write("0.dada", dada(voltages(100, 2)))
    shell.write("1.dada", dada(voltages(100, 2), FREQ=1401))
    shell.does("feed x --slice antenna=0 --from 0.dada")
    assert "1401 MHz" in shell.tries("feed x --slice antenna=1 --from 1.dada")[1]
    assert shell.tries("feed x --slice antenna=1 --from 1.dada --at 0")[0]
