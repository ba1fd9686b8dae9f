"""Zeros that a crash has left in a recording."""

import pytest
from files_kit import Shell, copying, flags, vdif_frames, voltages

SAMPLES, PAGE = 8000, 4096
FRAME_BYTES = SAMPLES + 32


def recording(folder, rows):
    inputs, values = dict(x="i8[antenna=2]", arrived=flags(2, SAMPLES)), voltages(SAMPLES * rows, 2)
    copying(folder, inputs, f"sample_rate = {SAMPLES * 10}", frame=SAMPLES)
    return values, bytearray(b"".join(vdif_frames(values, samples=SAMPLES).values()))


@pytest.mark.parametrize("frame", [6, 19])
def test_a_page_of_zeros_over_a_header_spoils_the_frames_on_both_sides(tmp_path, frame):
    shell, (values, data) = Shell(tmp_path), recording(tmp_path, 20)
    at = frame * FRAME_BYTES // PAGE * PAGE
    data[at : at + PAGE] = bytes(PAGE)
    shell.write("x.vdif", bytes(data))
    shell.does("run p.toml --input x=x.vdif --output out_x=x.npy --output out_arrived=flags.npy")
    arrived = shell.load("flags.npy")
    assert (arrived.ravel() == 0).nonzero()[0].tolist() == [frame - 1, frame]
    assert (shell.load("x.npy") == values * arrived.repeat(SAMPLES, 0)).all()


def test_a_file_of_zeros_may_be_named_first(bed):
    shell, (_, data), size = Shell.of_cluster(bed), recording(bed.folder, 30), 20 * FRAME_BYTES
    for name, part in dict(a=data[:size], b=size, c=data[-size:]).items():
        shell.write(f"{name}.vdif", bytes(part))
    shell.does("submit p.toml")
    shell.does("feed x --close --from b.vdif a.vdif c.vdif")
    assert shell.output("out_arrived")[:, 0].tolist() == [1] * 10 + [0] * 10 + [1] * 10
