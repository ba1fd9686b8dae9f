"""`status` must tell the truth about the control store."""

import subprocess
import time

import pytest
from etcd_kit import Members


def look_after_stopping_a_member(bed, seconds):
    with Members(bed) as members:

        def leads(index):
            return ", true, " in subprocess.getoutput(
                f"etcdctl --endpoints {members.clients[index]} endpoint status"
            )

        follower = next(index for index in (2, 1) if not leads(index))
        members.kill(follower)
        time.sleep(seconds)
        assert members.states()[f"etcd{follower}"] == "down", (
            "a member that has ended is shown as up, in a confirmed status"
        )


@pytest.mark.open_bug("F35")
def test_status_names_a_member_of_etcd_that_ended_before_it_was_asked(bed):
    look_after_stopping_a_member(bed, 0)


def test_control_it_names_it_later(bed):
    look_after_stopping_a_member(bed, 10)
