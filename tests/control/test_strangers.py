"""Another cluster's controller listens at one of the addresses of ours."""

from testbed import RETUNE, eventually, free_port, require


def test_a_command_finds_the_leader_beyond_a_stranger(bed):
    bed.start(1)
    stranger, other = f"127.0.0.1:{free_port()}", bed.folder / "other.toml"
    other.write_text(f'name = "other"\ncontrollers = ["{stranger}"]\n')
    bed.spawn("stranger", [RETUNE, "-c", other, "controller", "--dir", bed.folder / "other"])
    require(
        eventually(lambda: "leading" in (bed.folder / "stranger.log").read_text(), 20), "the stranger to lead"
    )
    assert "refused" in bed.run("status", "--controller", stranger).stderr
    found = bed.run("status", "--controller", f"{stranger},127.0.0.1:{bed.port}")
    assert found.returncode == 0, found.stderr
