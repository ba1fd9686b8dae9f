"""What `watch.token` can do to a controller."""

import http.client
import ssl

from durability_kit import kill, restart
from testbed import eventually, free_port, require


def ask(bed, port, path, right="watch", seconds=10):
    tls = ssl.create_default_context(cafile=bed.folder / "authority.pem")
    link = http.client.HTTPSConnection("127.0.0.1", port, context=tls, timeout=seconds)
    link.request(
        "GET",
        path,
        headers={"Authorization": "Bearer " + (bed.folder / f"{right}.token").read_text().strip()},
    )
    return link.getresponse()


def with_http(bed, **options):
    cluster, port = bed.start(2, credentials=True, **options), free_port()
    kill(bed, "controller")
    bed._commands["controller"][0].extend(["--http", f"127.0.0.1:{port}"])
    restart(bed, "controller")
    require(eventually(lambda: bed.nodes_that_are("up") == bed.names, 20), "the nodes to return")
    return cluster, port


def operator_beside_watchers(bed, watchers):
    _, port = with_http(bed)
    bed.stream()
    held = [ask(bed, port, "/api/outputs/out/waterfall?average=1000000000000") for _ in range(watchers)]
    require(held[0].status == 200, "a waterfall")
    answer = ask(bed, port, "/api/outputs/out/waterfall", "control")
    assert answer.status == 200, f"{answer.status} {answer.read()}"


def test_watchers_leave_an_operator_a_waterfall(bed):
    operator_beside_watchers(bed, 8)


def test_control_one_watcher(bed):
    operator_beside_watchers(bed, 1)
