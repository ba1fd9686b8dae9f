"""A refused feed that must not end the running source, and a file that is taken under another time."""

import numpy as np
import pytest
from files_kit import Shell, copying, dada, read_dada, voltages
from testbed import require

import retune


def contradict_a_source(bed, opens_other_slice):
    shell, values = Shell.of_cluster(bed), voltages(1000, 1)
    copying(bed.folder, dict(x="i8[antenna=2]"))
    shell.does("submit p.toml")
    sources = [bed.cluster.source("x", range(n, n + 1)) for n in range(1 + opens_other_slice)]
    sources[0].send(values)
    sources[0].flush()
    np.save(bed.folder / "other.npy", -values[100:])
    fed, said = shell.tries("feed x --slice antenna=0 --from other.npy --at 100")
    require(not fed and "other bytes" in said, f"a refusal, not {said}")
    try:
        sources[0].send(values)
        sources[0].flush()
    except retune.ClusterError as error:
        pytest.fail(f"the refused feed has ended the running source: {error}")


def test_a_contradicting_feed_ends_no_source_while_another_slice_has_yet_to_open(bed):
    contradict_a_source(bed, opens_other_slice=False)


def test_control_with_both_slices_open(bed):
    contradict_a_source(bed, opens_other_slice=True)


def feed_and_dump(bed, start):
    """The run's first and only file begins at 12:00 on 1 March 2024."""
    shell = Shell.of_cluster(bed)
    copying(bed.folder, dict(x="ci8[antenna=1]"), f'sample_rate = 1e6\nfrequency = 1400e6\nstart = "{start}"')
    shell.does("submit p.toml")
    shell.write("x.dada", dada(voltages(640, 2), UTC_START="2024-03-01-12:00:00"))
    fed, said = shell.tries("feed x --from x.dada --close")
    if fed:
        shell.does("dump --from 0 --to 640 -o dump.dada")
        assert read_dada(bed.folder / "dump.dada")[0]["UTC_START"] == "2024-03-01-12:00:00", said
    return fed


def test_a_first_file_of_another_start_does_not_get_the_programs_time(bed):
    feed_and_dump(bed, "2024-02-29T12:00:00Z")


def test_control_with_the_files_start(bed):
    assert feed_and_dump(bed, "2024-03-01T12:00:00Z")


def test_a_later_scan_gets_the_programs_times_only_if_that_is_asked_for(bed):
    shell = Shell.of_cluster(bed)
    copying(bed.folder, dict(x="ci8[antenna=1]"), 'sample_rate = 1e6\nstart = "2024-03-01T12:00:00Z"')
    shell.does("submit p.toml")
    for name, second, offset in [("a", 0, 0), ("b", 0, 1280), ("c", 9, 0), ("d", 9, 1280)]:
        keys = dict(UTC_START=f"2024-03-01-12:00:0{second}", OBS_OFFSET=offset)
        shell.write(f"{name}.dada", dada(voltages(640, 2), **keys))
        fed, said = shell.tries(f"feed x --from {name}.dada")
        assert fed == (name != "c"), said
        if not fed:
            assert "--relabel" in said
            shell.does("feed x --from c.dada --relabel")
    assert bed.cluster.source("x").position == 4 * 640
