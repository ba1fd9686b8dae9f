"""Nodes come and go under new names.

Their names and folders are long, so that the roster fills after some 70, and not 1,500.
"""

import signal

from testbed import Reader, eventually, noise, require

AT_ONCE = 20


def test_a_node_that_is_forgotten_makes_room_for_another(bed):
    """One of the forgotten nodes has only been paused. It returns after its number has gone to another."""
    cluster, tokens = bed.start(3), noise(20 * 1024, 4)
    bed.signal(["n0"], signal.SIGSTOP)
    require(eventually(lambda: "n0" in bed.nodes_that_are("down"), 60), "the node to be marked down")
    require(bed.run("forget", "n0").returncode == 0, "the node to be forgotten")
    for batch in range(5):
        names = {f"b{batch}n{index}": f"b{batch}n{index}".ljust(250, "x") for index in range(AT_ONCE)}
        for process, name in names.items():
            folder = bed.folder.joinpath("data", name, *["d" * 250] * 12)
            allowance = ["--cores", "1", "--memory", "64MiB", "--disk", "16MiB"]
            bed.spawn(process, bed.command("node", "--name", name, "--host", name, "--dir", folder, *allowance))

        def are_all(state):
            return set(names.values()) <= set(bed.nodes_that_are(state))

        def is_full():
            return "a node cannot join" in (bed.folder / "controller.log").read_text()

        require(eventually(lambda: are_all("up") or is_full(), 60), "the nodes to call")
        assert not is_full(), f"no room for a node, although {batch * AT_ONCE} have been forgotten"
        for process in names:
            bed.processes[process].kill()
        require(eventually(lambda: are_all("down"), 60), "the nodes to be marked down")
        for name in names.values():
            require(bed.run("forget", name).returncode == 0, "a node to be forgotten")

    bed.signal(["n0"], signal.SIGCONT)
    assert eventually(lambda: sorted(bed.nodes_that_are("up")) == ["n0", "n1", "n2"], 60)
    bed.processes["n1"].kill()
    require(eventually(lambda: "n1" in bed.nodes_that_are("down"), 60), "the node to be marked down")
    cluster.submit(bed.copying(frame=1024, lanes=4), tune=False)
    cluster.feed("x", tokens)
    reader = Reader(cluster, expected=tokens)
    assert eventually(lambda: reader.tokens == len(tokens), 60) and reader.is_exact
