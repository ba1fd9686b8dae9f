"""What a caller over HTTP may not do to a controller."""

import collections
import http.client
import socket
import ssl
import time

import requests

import pytest

import retune
from testbed import Call, eventually, free_port, require
from witness import assert_in_time

STAGES = 12_000


def serve_http(bed):
    """Call before `bed.start`. Returns the port."""
    port, spawn = free_port(), bed.spawn
    bed.spawn = lambda name, command, *rest: spawn(
        name, [*command, "--http", f"127.0.0.1:{port}"] if name == "controller" else command, *rest
    )
    return port


def submit_nested_tables(bed, *, depth):
    port = serve_http(bed)
    bed.start(2)
    key = ".".join("a" * 78)
    program = f"{key}=" + f"{{{key}=" * depth + "1" + "}" * depth
    session = requests.Session()
    session.trust_env = False
    call = Call(session.post, f"http://127.0.0.1:{port}/api/submit", json={"program": program})
    call.ends_within(10)
    time.sleep(1)
    ending = bed.processes["controller"].poll()
    assert ending is None, f"a program of {len(program)} bytes ended the controller with {ending}"
    assert call.value.status_code == 400


def test_a_deeply_nested_program_is_refused_and_the_controller_lives(bed):
    """The TOML parser allows 80 parts in a key and 80 inline tables in each other, and the two multiply."""
    submit_nested_tables(bed, depth=40)


def test_control_a_slightly_nested_program_is_refused(bed):
    submit_nested_tables(bed, depth=2)


def order_beside_watchers(bed, *, path):
    port = serve_http(bed)
    cluster = bed.start(2, credentials=True, memory="1GiB")
    names = ["x"] + [f"s{index}" for index in range(STAGES)]
    stages = "".join(f'[stages.{to}]\nkind = "copy"\nfrom = "{start}"\n' for start, to in zip(names, names[1:]))
    (bed.folder / "program.toml").write_text(f'frame = 64\n[inputs]\nx = "f32"\n{stages}[outputs]\nout = "{names[-1]}"\n')
    cluster.submit(retune.Program.load(bed.folder / "program.toml"))

    def ask(method, path, right, session=requests):
        token = (bed.folder / f"{right}.token").read_text().strip()
        options = {"headers": {"Authorization": f"Bearer {token}"}, "verify": bed.folder / "authority.pem"}
        return session.request(method, f"https://127.0.0.1:{port}{path}", timeout=30, **options)

    def watch():
        with requests.Session() as session:
            session.trust_env = False
            while not bed.closing.wait(0.2):
                ask("GET", path, "watch", session)

    def order():
        with requests.Session() as session:
            session.trust_env = False
            return ask("POST", "/api/tune/pause", "control", session).status_code

    require(eventually(lambda: order() == 200, 10), "an order to work")
    for _ in range(150):
        Call(watch)
    time.sleep(8)
    began, call = time.monotonic(), Call(order)
    is_done = call.ends_within(15)
    seconds = time.monotonic() - began
    outcome = (call.value or call.error) if is_done else "no answer"
    assert_in_time(outcome == 200 and seconds < 3, f"after {seconds:.1f} s the order had {outcome}", (began, began + seconds))


@pytest.mark.timed
def test_watchers_of_the_tables_do_not_hold_up_an_order(bed):
    """150 callers with `watch.token` poll /api/tables. The program is large, but within the limits. docs/http.md:
    "Callers share the leader's answers, so however many there are, a controller asks it at most five times a second." """
    order_beside_watchers(bed, path="/api/tables")


@pytest.mark.timed
def test_control_watchers_of_the_status_do_not_hold_up_an_order(bed):
    order_beside_watchers(bed, path="/api/status")


def call_slowly_beside_strangers(bed, *, strangers):
    """So many strangers connect between the caller's handshake and its request, in each of its three tries."""
    port = serve_http(bed)
    bed.start(2, credentials=True)
    token = (bed.folder / "control.token").read_text().strip()
    context = ssl.create_default_context(cafile=bed.folder / "authority.pem")
    flood = collections.deque()

    def connect():
        caller = http.client.HTTPSConnection("127.0.0.1", port, timeout=30, context=context)
        caller.connect()
        return caller

    def ask(caller):
        try:
            caller.request("GET", "/api/status", headers={"Authorization": f"Bearer {token}"})
            return caller.getresponse().status
        except OSError as error:
            return error

    def call():
        caller, began = connect(), time.monotonic()
        for index in range(strangers):
            # They have another address, so a defence can tell them from the caller.
            flood.append(socket.create_connection(("127.0.0.1", port), source_address=("127.0.0.2", 0)))
            if len(flood) > 300:
                flood.popleft().close()
            if index % 50 == 49:
                # A handshake shows that the server has taken all who came before, so its backlog never overflows.
                connect().close()
        require(time.monotonic() - began < 8, "the request to come within the 10 s that it is allowed")
        return ask(caller)

    require(eventually(lambda: ask(connect()) == 200, 10), "a call to work")
    outcomes = [call() for _ in range(3)]
    assert 200 in outcomes, f"a caller with the right token got {outcomes}"


def test_a_lasting_flood_of_strangers_does_not_keep_a_slow_caller_out(bed):
    """Over a link with a round trip of 100 ms, it takes 3,000 connections a second."""
    call_slowly_beside_strangers(bed, strangers=300)


def test_control_a_slow_caller_beside_a_few_strangers(bed):
    call_slowly_beside_strangers(bed, strangers=50)
