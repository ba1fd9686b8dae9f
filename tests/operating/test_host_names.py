"""A lost name server, or an address that drops packets, stops nothing."""

import sys
import time

import pytest
from gateway_kit import Plain
from island import open_island
from testbed import eventually, require

island = pytest.fixture(open_island)

NAME_SERVERS = """
import socket, struct
sound, dead = (socket.socket(type=socket.SOCK_DGRAM) for _ in range(2))
sound.bind(("127.0.0.53", 53))
dead.bind(("127.0.0.54", 53))
print("ready", flush=True)
while True:
    query, caller = sound.recvfrom(512)
    end = query.index(0, 12) + 5
    is_v4 = query[end - 3] == 1
    answer = struct.pack(">3HIH4B", 0xC00C, 1, 1, 60, 4, 127, 0, 0, 1) * is_v4
    sound.sendto(query[:2] + struct.pack(">5H", 0x8180, 1, is_v4, 0, 0) + query[12:end] + answer, caller)
"""


def start_name_servers(island):
    """One gives 127.0.0.1 for every name. The other never answers, and is not listed yet."""
    island.write("dns.py", NAME_SERVERS)
    island.spawn_sh("dns", f"exec {sys.executable} dns.py")
    require(eventually(lambda: "ready" in island.log("dns"), 10), "the name servers to start")
    island.write("resolv.conf", "nameserver 127.0.0.53\n")


def lose_first_name_server(island):
    """With the C library's defaults, each look-up then succeeds after 5 s."""
    island.write("resolv.conf", "nameserver 127.0.0.54\nnameserver 127.0.0.53\n")
    require("127.0.0.1" in island.sh("getent ahosts any.test"), "names to resolve all the same")


def test_privileged_a_controller_finds_its_etcd_again_while_one_name_server_is_lost(island):
    start_name_servers(island)
    island.spawn_sh("etcd", "exec etcd --data-dir etcd")
    island.controller(store="--etcd etcd1.test:2379")
    island.node("n0")
    island.await_up(1)
    lose_first_name_server(island)
    island.kill("etcd")
    time.sleep(1)
    island.spawn_sh("etcd", "exec etcd --data-dir etcd")
    time.sleep(7)
    require("etcd failed" in island.log("controller"), "the controller to have lost its connection")
    assert eventually(island.up, 45), "no controller leads, although etcd is back and its name resolves"


def start_by_names(island):
    start_name_servers(island)
    island.credentials("head.test:7400")
    island.controller("--listen 0.0.0.0:7400")
    for index in range(2):
        island.node(f"n{index}", listen=f"0.0.0.0:741{index}", advertise=f"n{index}.test:741{index}")
    island.await_up(2)


def test_privileged_new_commands_feed_and_read_while_one_name_server_is_lost(island):
    start_by_names(island)
    samples = island.submit_copy()
    lose_first_name_server(island)
    status, text = island.attempt("status")
    assert status == 0, f"a look-up takes 5 s and a command has 15 s, but: {text}"
    assert island.copies(samples, 40) is None


def test_privileged_nodes_find_a_restarted_controller_while_all_name_servers_are_lost(island):
    start_by_names(island)
    island.write("resolv.conf", "nameserver 127.0.0.55\n")
    require(island.attempt_sh("getent ahosts head.test")[0], "look-ups to fail")
    island.kill("controller")
    (island.folder / "controller.log").unlink()
    island.controller("--listen 0.0.0.0:7400")

    def are_heard():
        return "2 of 2" in (text := island.run("status --controller 127.0.0.1:7400")) and "stale" not in text

    # A node that does not call is declared down by then.
    time.sleep(8)
    assert eventually(are_heard, 20)


def test_privileged_a_node_follows_a_name_to_its_new_address(island):
    island.hosts("127.0.0.2 head")
    island.credentials("head:7400")
    island.node("n0")
    island.controller("--listen 127.0.0.2:7400")
    island.await_up(1)
    island.kill("controller")
    island.hosts("127.0.0.3 head")
    island.controller("--listen 127.0.0.3:7400")
    sockets = "ss --tcp --processes state established dst 127.0.0.3:7400"
    assert eventually(lambda: f"pid={island.processes['n0'].pid}," in island.sh(sockets), 20)


@pytest.mark.parametrize("silent", [1, 12])
def test_privileged_a_node_joins_a_controller_whose_first_addresses_are_silent(island, silent):
    island.silent_network()
    island.hosts("".join(f"fd09::{2 + it} head\n" for it in range(silent)) + "10.9.0.1 head")
    require(island.sh("getent ahosts head").startswith("fd09::"), "a silent address to come first")
    island.credentials("head:7400")
    island.controller("--listen 0.0.0.0:7400")
    island.node("n0")
    has_joined = eventually(lambda: "1 of 1" in island.run("status --controller 10.9.0.1:7400"), 40)
    assert has_joined, f"the last address was never tried. The node's log: {island.log('n0')}"


def test_privileged_a_gateway_takes_calls_where_it_reaches_a_controller_whose_first_address_is_silent(island):
    island.silent_network()
    island.hosts("fd09::2 head\n10.9.0.1 head")
    island.credentials("head:7400")
    island.controller("--listen 0.0.0.0:7400")
    for name in "ab":
        island.node(name)
    island.await_up(2)
    island.run(f"submit {Plain().write_program(island)}")
    gateway = island.spawn("gateway", "gateway antennas --listen 127.0.0.1:7148 --origin 0")
    require(eventually(lambda: "listening" in island.log("gateway"), 30), "the gateway to start")
    rows = [row.split() for row in island.sh("ss --tcp --numeric --processes state listening").splitlines()]
    assert {row[2].rpartition(":")[0] for row in rows if f"pid={gateway.pid}," in row[-1]} == {"10.9.0.1"}
