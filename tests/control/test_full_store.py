"""A controller whose disk is full waits for room."""

import random
import subprocess

import pytest
from testbed import Call, require

import retune

COPY = 'frame = 256\n[inputs]\nx = "u8"\n[stages.y]\nfrom = "x"\nkind = "copy"\n[outputs]\nout = "y"\n'


@pytest.fixture
def disk(tmp_path):
    (folder := tmp_path / "small").mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=32m", "none", folder], check=True)
    yield folder
    subprocess.run(["umount", "--lazy", folder], check=True)


def test_privileged_a_commit_waits_until_the_disk_has_room(bed, disk):
    spawn = bed.spawn
    controller = bed.command("controller", "--dir", disk / "store")
    bed.spawn = lambda name, command, shim=None: spawn(
        name, controller if name == "controller" else command, shim
    )
    cluster = bed.start(2)
    # A comment that cannot be packed makes the commit need new pages.
    (bed.folder / "copy.toml").write_text(f"# {random.Random(0).randbytes(100_000).hex()}\n{COPY}")
    subprocess.run(["cp", "/dev/urandom", disk / "junk"], capture_output=True, check=False)

    submit = Call(cluster.submit, retune.Program.load(bed.folder / "copy.toml"))
    require(not submit.ends_within(3) or submit.error, "the commit to need room")
    assert bed.processes["controller"].poll() is None
    (disk / "junk").unlink()
    assert submit.ends_within(30) and not submit.error
