"""Members of etcd that restart while no controller leads must not copy another's damage."""

import base64
import http.client
import json
import re
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest
from etcd_kit import Members
from testbed import eventually, require

RECORD, HEAD = rb"/records/tab", rb" [0-9a-f]{16}(?= seals)"
SEAL_KEY = rb"/records0seal"


@pytest.fixture
def members(bed):
    """Their log is so long that a learner is sent a database, as in any cluster that has run for half an hour."""

    def write(count):
        call = http.client.HTTPConnection(members.clients[0])
        for _ in range(count):
            call.request("POST", "/v3/kv/put", '{"key": "AA=="}')
            call.getresponse().read()
        call.close()

    with Members(bed) as members:
        with ThreadPoolExecutor(32) as pool:
            list(pool.map(write, [200] * 32))
        yield members


def ask(members, index, *words):
    line = ["etcdctl", "--command-timeout=60s", "--endpoints", members.clients[index], *words]
    return subprocess.run(line, capture_output=True).stdout


def flip(members, index, pattern):
    """Flips a bit in the last byte of each match in the member's database."""
    # A defragmentation has etcd store all that it has applied.
    ask(members, index, "get", "anything")
    ask(members, index, "defrag")
    with open(members.data / f"etcd{index}/member/snap/db", "r+b") as database:
        matches = list(re.finditer(pattern, database.read(), re.DOTALL))
        require(matches, "the bytes to be in the database")
        for match in matches:
            database.seek(match.end() - 1)
            database.write(bytes([match[0][-1] ^ 1]))


def restart_under_the_first(members, index):
    def leads():
        status = json.loads(ask(members, 0, "endpoint", "status", "-w", "json"))[0]["Status"]
        for other in 1, 2:
            ask(members, other, "move-leader", f"{status['header']['member_id']:x}")
        return status.get("leader") == status["header"]["member_id"]

    require(eventually(leads, 60), "etcd0 to lead")
    members.kill(index)
    members.start(index)


def records(members, index):
    entries = json.loads(ask(members, index, "get", "--prefix", "retune/", "-w", "json"))["kvs"]
    return {it["key"]: it.get("value") for it in entries if b"/records" in base64.b64decode(it["key"])}


def miss_a_commit(members):
    """With a damaged head, etcd0 keeps old records that fit their checksum. The leader may repair it too soon."""
    members.bed.signal(["controller"], signal.SIGSTOP)
    flip(members, 0, HEAD)
    members.bed.signal(["controller"], signal.SIGCONT)
    members.bed.run("tune", "pause", seconds=60)
    members.bed.signal(["controller"], signal.SIGSTOP)
    return records(members, 0) != records(members, 1)


def restart_controller(members):
    old = members.bed.processes["controller"]
    old.kill()
    old.wait()
    members.bed.spawn("controller", old.args)


@pytest.mark.parametrize("damage", ["record", "head"])
def test_restarts_in_turn_do_not_spread_the_damage_of_one_member(members, damage):
    members.update()
    if damage == "head":
        require(eventually(lambda: miss_a_commit(members), 90), "etcd0 to miss a commit")
    else:
        members.bed.signal(["controller"], signal.SIGSTOP)
        flip(members, 0, RECORD)
    sound = records(members, 1)
    for index in 1, 2:
        restart_under_the_first(members, index)
        assert members.says(index, "votes again")
    for index in range(3):
        assert records(members, index) == sound
    restart_controller(members)
    members.check_update()


def test_a_seal_whose_key_is_damaged_is_restored_before_it_is_copied(members):
    members.update()
    members.bed.signal(["controller"], signal.SIGSTOP)
    flip(members, 0, SEAL_KEY)
    sound = records(members, 1)
    for index in 1, 2:
        restart_under_the_first(members, index)
        assert members.says(index, "votes again")
    for index in range(3):
        assert sound.items() <= records(members, index).items()
    restart_controller(members)
    members.check_update()


def test_the_only_sound_member_keeps_its_data(members):
    members.update()
    members.bed.signal(["controller"], signal.SIGSTOP)
    for index in 0, 1:
        flip(members, index, RECORD)
    restart_under_the_first(members, 2)
    assert members.says(2, "only sound copy")
    (members.data / "etcd2/trust-this-disk").touch()
    restart_controller(members)
    members.check_update()
