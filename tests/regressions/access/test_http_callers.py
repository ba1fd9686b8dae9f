"""What a caller over HTTP may not do to a controller."""

import time

import requests

import pytest

import retune
from testbed import Call, eventually, free_port, require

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
    assert outcome == 200 and seconds < 3, f"after {seconds:.1f} s the order had {outcome}"


@pytest.mark.timed
@pytest.mark.open_bug("D9", timing=True)
def test_watchers_of_the_tables_do_not_hold_up_an_order(bed):
    """150 callers with `watch.token` poll /api/tables. The program is large, but within the limits. docs/http.md:
    "Callers share the leader's answers, so however many there are, a controller asks it at most five times a second." """
    order_beside_watchers(bed, path="/api/tables")


def test_control_watchers_of_the_status_do_not_hold_up_an_order(bed):
    order_beside_watchers(bed, path="/api/status")
