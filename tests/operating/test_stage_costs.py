"""What stages cost is measured, and not guessed."""

import shutil

from testbed import HERE, Reader, eventually, noise, require


def program(bed, name, **rounds):
    """A stage of each name, side by side, with an output for each."""
    shutil.copy(HERE / "uneven.py", bed.folder)
    lines = ['frame = 8192\n[inputs]\nx = "f32[lane=16]"\n[stages]']
    lines += [f'{it} = {{ kind = "uneven.py:settle", from = "x", rounds = {rounds[it]} }}' for it in rounds]
    lines += ["[outputs]", *(f'{it}_out = "{it}"' for it in rounds)]
    (bed.folder / name).write_text("\n".join(lines))
    return bed.folder / name


def test_status_shows_which_stage_takes_the_time(bed):
    cluster = bed.start(2)
    require(bed.run("submit", program(bed, "two.toml", light=20, heavy=400)).returncode == 0, "a run")
    bed.keep_feeding(noise(8192, 16), times_a_second=10)
    readers = [Reader(cluster, output) for output in ("light_out", "heavy_out")]
    require(eventually(lambda: all(it.tokens >= 20 * 8192 for it in readers), 60), "output to flow")

    cores = {tuple(it["stages"]): it["cores"] for it in cluster.status()["run"]["stage_loads"]}
    assert cores[("heavy",)] > 3 * cores[("light",)] > 0 and cores[()] > 0, cores
    line = next(it for it in bed.run("status").stdout.splitlines() if "cores are at work" in it)
    assert line.index("heavy") < line.index("light") and "moving data" in line


def test_a_guest_is_refused_only_if_it_is_as_dear_as_it_seems(bed):
    cluster = bed.start(2)
    bed.stream()
    require(eventually(lambda: cluster.status()["run"]["capacity"], 20), "work to be timed")

    dear = bed.run("add", program(bed, "dear.toml", settle=1_000_000), "--name", "dear", seconds=60)
    assert dear.returncode and "expected to carry" in " ".join(dear.stderr.split()), dear.stderr
    cheap = bed.run("add", program(bed, "cheap.toml", settle=4), "--name", "cheap", seconds=60)
    assert cheap.returncode == 0, cheap.stderr
