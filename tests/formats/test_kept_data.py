"""`read` keeps every beam's signal, goes on with its own files, and overwrites nobody else's."""

import re
import struct
import tomllib

import numpy as np
import pytest
from files_kit import Shell, copying, read_filterbank
from testbed import eventually

TOKEN = '{ token = "f32[beam=3, channel=8]", band = { middle = 1400e6, width = 8e6, order = "falling" } }'
FILL = '\n[[filled]]\ninput = "x"\nrange = [0, 3]\nfirst = 50\n'
READ = "read out_x --to b{beam}.fil"


@pytest.fixture
def shell(bed):
    shell = Shell.of_cluster(bed)
    copying(bed.folder, {"x": TOKEN, "y": TOKEN}, "sample_rate = 1e3", frame=50)
    shell.does("submit p.toml")
    return shell


def powers(*starts):
    """Each beam is zeros until its start."""
    values = np.random.default_rng(starts).normal(100, 30, (1000, 3, 8)).astype(np.float32)
    for beam, start in enumerate(starts):
        values[:start, beam] = 0
    return values


def feed(shell, values, options="--close", name="x"):
    np.save(shell.folder / "x.npy", values)
    shell.does(f"feed {name} --from x.npy {options}")


def read_and_kill(shell, line, tokens):
    reader, provenance = shell.start(line), shell.folder / ".b0.fil.retune"
    try:
        assert eventually(provenance.exists, 60)
        assert eventually(lambda: tomllib.loads(provenance.read_text())["synced"]["tokens"] == tokens, 60)
    finally:
        reader.kill()
        reader.communicate()


def assert_scaled(shell, beam, values, measured):
    first = values[measured, beam]
    wanted = np.clip(128 + 16 * (values[:, beam] - first.mean(0)) / first.std(0), 0, 255)
    assert abs(read_filterbank(shell.folder / f"b{beam}.fil")[1] - wanted).max() < 0.51


def set_spectra(path, values):
    path.write_bytes(b"".join(path.read_bytes().partition(b"HEADER_END")[:2]) + values.tobytes())


@pytest.mark.parametrize("killed_at", [100, 300, 400, 700])
def test_a_late_beam_gets_its_own_levels_and_a_dead_one_keeps_no_floats(shell, killed_at):
    values = powers(0, 350, 1000)
    feed(shell, values[:killed_at], "")
    read_and_kill(shell, f"{READ} --bits 8", killed_at)
    feed(shell, values[killed_at:])
    shell.does(f"{READ} --bits 8")
    assert_scaled(shell, 0, values, slice(0, 256))
    assert_scaled(shell, 1, values, slice(350, 606))
    assert np.array_equal(read_filterbank(shell.folder / "b1.fil.levels")[1], values[:606, 1])
    assert read_filterbank(shell.folder / "b2.fil.levels")[1].size == 0


@pytest.mark.parametrize("is_spoilt", [False, True])
def test_files_whose_levels_were_fixed_together_go_on_unless_one_is_spoilt(shell, is_spoilt):
    """The files are put as d8f0b98b leaves them: all levels are from the first 256 tokens."""
    values = powers(0, 200, 300 if is_spoilt else 500)
    feed(shell, values[:400], "")
    read_and_kill(shell, f"{READ} --bits 8", 400)
    for beam in range(3):
        set_spectra(shell.folder / f"b{beam}.fil.levels", values[:256, beam])
    scaled = 128.5 + 16 * (values[:400, 1] - values[200:256, 1].mean(0)) / values[200:256, 1].std(0)
    set_spectra(shell.folder / "b1.fil", scaled.astype(np.uint8))
    provenance = shell.folder / ".b0.fil.retune"
    provenance.write_text(re.sub(r"(?s)last_spectra.*", "", provenance.read_text()))
    feed(shell, values[400:])
    succeeded, said = shell.tries(f"{READ} --bits 8")
    if is_spoilt:
        assert not succeeded and "an earlier release" in said
    else:
        for beam, measured in enumerate([slice(0, 256), slice(200, 256), slice(500, 756)]):
            assert_scaled(shell, beam, values, measured)


@pytest.mark.parametrize("tokens", [0, 50])
def test_a_repeated_read_keeps_another_recording_that_also_begins_with_zeros(shell, tokens):
    if tokens:
        feed(shell, powers(0, 10, 0)[:tokens], "")
    read_and_kill(shell, READ, tokens)
    feed(shell, powers(0, 10, 0)[tokens:])
    feed(shell, powers(0, 20, 0), name="y")
    shell.does(f"read out_y --slice beam=1 --to b{{beam}}.fil {'--force' if tokens else ''}")
    recorded = (shell.folder / "b1.fil").read_bytes()
    assert not shell.tries(READ)[0]
    assert (shell.folder / "b1.fil").read_bytes() == recorded


def test_filterbanks_go_on_with_the_names_and_rounding_of_an_earlier_release(shell):
    values, path = powers(0, 0, 0), shell.folder / "b1.fil"
    feed(shell, values[:50], "")
    read_and_kill(shell, READ, 50)
    head, key, rest = path.read_bytes().partition(b"tstart")
    path.write_bytes(head + key + struct.pack("<Q", struct.unpack_from("<Q", rest)[0] + 1) + rest[8:])
    feed(shell, values[50:])
    shell.does(READ + " --source-name beam{beam}")
    assert np.array_equal(read_filterbank(path)[1], values[:, 1])


def test_a_restarted_reader_forgets_an_open_fill_that_turned_out_empty(shell):
    feed(shell, powers(0, 0, 0)[:50], "")
    read_and_kill(shell, READ, 50)
    provenance = shell.folder / ".b0.fil.retune"
    provenance.write_text(provenance.read_text() + FILL)
    feed(shell, powers(0, 0, 0)[50:])
    shell.does(READ)
    assert "filled" not in provenance.read_text()


@pytest.mark.parametrize(("pattern", "name"), [("out.npy", "out.npy"), ("b{beam}.fil", "b1.fil")])
def test_a_reader_confirms_nothing_once_its_file_is_deleted(shell, pattern, name):
    values, provenance = powers(0, 0, 0), shell.folder / f".{pattern.format(beam=0)}.retune"
    reader = shell.start(f"read out_x --to {pattern}")
    try:
        assert eventually(provenance.exists, 60)
        (shell.folder / name).unlink()
        feed(shell, values)
        assert "deleted" in reader.communicate(timeout=60)[0] and reader.returncode == 1
    finally:
        reader.kill()
    assert np.array_equal(shell.output("out_x"), values)


def test_the_demo_keeps_anothers_picture(tmp_path):
    (tmp_path / "pulse.png").write_bytes(b"mine")
    assert "--force" in Shell(tmp_path).tries("demo", 120)[1]
    assert (tmp_path / "pulse.png").read_bytes() == b"mine"
