"""What `retune etcd` assumes about etcd's log."""

import pytest
from etcd_kit import Members
from guards_kit import flip
from testbed import eventually, require


def damage_log(folder):
    """Flips one bit inside an early record, which etcd notices by its checksum."""
    segment = min(folder.glob("member/wal/*.wal"))
    with open(segment, "rb") as file:
        place = file.read(1 << 20).find(b"/records/roster")
    require(place > 0, "a commit in the log")
    flip(segment, place + 3, 0)


def power_cut(bed, is_damaged):
    with Members(bed) as members:
        members.update()
        # The machines do not all fail in the same instant, so one misses the last commit.
        members.kill_under_a_majority(2)
        members.cluster.status()
        members.kill(0, 1)
        if is_damaged:
            damage_log(members.data / "etcd0")
        members.start(0, 1, 2)

        def has_a_leader():
            for index in range(3):
                members.supervise(index)
            return members.ask("--command-timeout=1s", "get", "anything").returncode == 0

        assert eventually(has_a_leader, 40), f"etcd has no majority; etcd2 says: {members.log(2)[-700:]}"
        members.check_update()


@pytest.mark.open_bug("C88")
def test_two_sound_members_form_a_majority_beside_a_damaged_one(bed):
    power_cut(bed, True)


def test_control_a_power_cut_with_no_damage(bed):
    power_cut(bed, False)


def restart_one(bed, has_own_log_disk):
    spawn = bed.spawn

    def with_wal_dir(name, command, *rest):
        flags = (
            [f"--wal-dir={bed.folder}/data/{name}-log"]
            if name.startswith("etcd") and has_own_log_disk
            else []
        )
        spawn(name, command + flags, *rest)

    bed.spawn, members = with_wal_dir, Members(bed)
    members.start(0)
    is_refused = eventually(
        lambda: bed.processes["etcd0"].poll() is not None, 1
    ) and "--wal-dir" in members.log(0)
    members.kill(0)
    if is_refused:
        return
    with members:
        members.kill_under_a_majority(0)
        members.start(0)
        eventually(lambda: not members.do_all_vote(), 5)
        is_back = eventually(lambda: members.supervise(0) or members.do_all_vote(), 30)
        assert is_back, (
            f"{members.states()}; {[it for it in members.log(0).splitlines() if 'removed' in it][-1:]}"
        )


@pytest.mark.open_bug("C88")
def test_a_member_with_its_log_on_another_disk_votes_again_after_a_restart(bed):
    restart_one(bed, True)


def test_control_a_restart_with_the_log_in_the_data_folder(bed):
    restart_one(bed, False)
