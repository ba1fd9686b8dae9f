"""`retune up` starts a stopped cluster again after other files have filled its file system."""

import subprocess

import pytest
from testbed import RETUNE, require

SCRIPT = """
mount -t tmpfs -o size=300m disk "$1" && cd "$1" || exit 90
up() { "$0" up --dir c --nodes 2 --cores 1 --memory 128MiB; }
up && "$0" down --dir c || exit 90
head -c "$2" /dev/zero > other
up; status=$?
"$0" down --dir c
exit $status
"""


def come_up_beside(folder, other_file):
    require(subprocess.run(["unshare", "-rm", "true"]).returncode == 0, "mount namespaces")
    command = ["unshare", "-rm", "sh", "-c", SCRIPT, RETUNE, folder, other_file]
    done = subprocess.run(command, capture_output=True, text=True)
    require(done.returncode != 90, f"the first start: {done.stderr}")
    assert done.returncode == 0, f"the cluster did not come up: {' '.join(done.stderr.split())}"


@pytest.mark.open_bug("C123", shows="the cluster did not come up")
def test_privileged_a_full_file_system(tmp_path):
    come_up_beside(tmp_path, "400M")


def test_privileged_control_some_room(tmp_path):
    come_up_beside(tmp_path, "280M")
