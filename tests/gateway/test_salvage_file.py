"""Trouble with the salvage file costs only the packets that come while it lasts."""

import resource
import shutil
import socket

import pytest
from edge_tools import Gateway
from salvage import salvaged_packets
from test_senders import submit
from testbed import Shim, eventually, require

PACKETS = [bytes([it]) * 1000 for it in range(5)]
"""They are not SPEAD, so each is salvaged as it is."""
ROOM_FOR_TWO = 2500


def start(bed, *options):
    bed.start(2)
    submit(bed)
    return Gateway(bed, "gateway", *options)


def send(gateway, numbers):
    with socket.socket(type=socket.SOCK_DGRAM) as sender:
        for number in numbers:
            sender.sendto(PACKETS[number], gateway.address)
            await_count(gateway, number + 1)


def await_count(gateway, count):
    def are_counted():
        return sum(gateway.counts.get(it, 0) for it in ["salvaged", "unsaved"]) == count

    require(eventually(are_counted, 60), "every packet to be counted")


def test_salvage_goes_on_once_a_full_disk_has_room(bed):
    gateway = start(bed)
    usual = resource.getrlimit(resource.RLIMIT_FSIZE)

    resource.prlimit(gateway.process.pid, resource.RLIMIT_FSIZE, (ROOM_FOR_TWO, usual[1]))
    send(gateway, [0, 1, 2])
    resource.prlimit(gateway.process.pid, resource.RLIMIT_FSIZE, usual)
    send(gateway, [3, 4])
    gateway.process.terminate()

    assert gateway.process.wait(60) == 1
    assert salvaged_packets(gateway.salvage) == PACKETS[:2] + PACKETS[3:]
    assert gateway.counts["unsaved"] == 1


@pytest.mark.parametrize("earlier", [0, 2], ids=["before the first packet", "with the file in it"])
def test_salvage_goes_on_after_its_folder_is_deleted(bed, earlier):
    gateway = start(bed)

    send(gateway, range(earlier))
    shutil.rmtree(gateway.salvage)
    send(gateway, range(earlier, len(PACKETS)))
    gateway.process.terminate()

    gateway.last_counts()
    assert salvaged_packets(gateway.salvage) == PACKETS[earlier:]


def test_a_full_file_that_is_moved_away_is_followed_by_one_of_another_name(bed):
    gateway, archive = start(bed, "--salvage-limit", f"{ROOM_FOR_TWO}B"), bed.folder / "archive"
    archive.mkdir()

    for numbers in [[0, 1], [2, 3], [4]]:
        send(gateway, numbers)
        (path,) = gateway.salvage.iterdir()
        path.rename(archive / path.name)
    gateway.process.terminate()

    gateway.last_counts()
    assert sorted(salvaged_packets(archive)) == PACKETS


@pytest.mark.parametrize("how", ["replaced", "cut", "given the next name"])
def test_salvage_goes_on_after_its_file_is_rotated(bed, how):
    gateway = start(bed)
    send(gateway, [0, 1])
    (path,) = gateway.salvage.iterdir()

    if how == "replaced":
        shutil.copy(path, bed.folder / "copy").rename(path)
    elif how == "cut":
        shutil.copy(path, path.with_suffix(".old.pcap"))
        path.write_bytes(path.read_bytes()[:24])
    else:
        path.rename(path.with_suffix(".1.pcap"))
    send(gateway, [2, 3, 4])
    gateway.process.terminate()

    gateway.last_counts()
    assert sorted(salvaged_packets(gateway.salvage)) == PACKETS


def test_a_packet_counts_as_salvaged_only_once_it_is_synced(bed, monkeypatch):
    broken = bed.folder / "broken"
    bed.start(2)
    submit(bed)
    for name, value in Shim(bed.folder, "failing_syncs", FAIL_WHILE=broken).environment.items():
        monkeypatch.setenv(name, str(value))
    gateway = Gateway(bed, "gateway")
    send(gateway, [0])
    broken.touch()
    send(gateway, [1])
    assert (gateway.counts["salvaged"], gateway.counts["unsaved"]) == (1, 1)
