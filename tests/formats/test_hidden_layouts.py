"""Files whose bytes do not lie as their lengths suggest."""

from files_kit import RATE, SAMPLES, Shell, copying, dada, flags, vdif_frames, voltages


def test_two_short_frames_are_not_taken_for_a_whole_one(tmp_path):
    shell, frames = Shell(tmp_path), list(vdif_frames(voltages(20 * SAMPLES, 1)).values())
    copying(tmp_path, dict(x="i8[antenna=1]", arrived=flags(1)), f"sample_rate = {RATE}")
    frames[5:7] = [frame[: len(frame) // 2] for frame in frames[5:7]]
    shell.write("x.vdif", frames)
    shell.does("run p.toml --input x=x.vdif --output out_arrived=flags.npy")
    assert (shell.load("flags.npy") == 0).nonzero()[0].tolist() == [5, 6]


def test_heaps_of_an_unknown_order_are_refused(tmp_path):
    shell = Shell(tmp_path)
    copying(tmp_path, dict(x="ci8[pol=2, channel=4]"))
    shell.write("x.dada", dada(voltages(512, 2, 4, 2), NPOL=2, NCHAN=4, INNER_T=256))
    has_run, said = shell.tries("run p.toml --input x=x.dada --output out_x=x.npy")
    assert not has_run and "ORDER" in said
