"""When the last stage with state is removed from a run, it leaves nothing behind."""


import retune
from testbed import Call, Reader, eventually, noise, require


def remove_once_read(cluster, output):
    """Returns once its stages have left the plan."""
    reader = Reader(cluster, output)
    require(eventually(lambda: reader.tokens > 50 * 1024, 15), "its output")
    epoch = cluster.status()["epoch"]
    cluster.remove(output)
    require(reader.call.ends_within(10), "its output to end")
    require(eventually(lambda: [plan["epoch"] > epoch for plan in cluster.status()["run"]["plans"]] == [True], 10), "a plan without it")


def add_and_remove_a_guest(bed, kind):
    """The host has no state."""
    cluster = bed.start(3)
    cluster.submit(bed.copying(frame=1024, lanes=16))
    bed.keep_feeding(noise(1024, 16), times_a_second=50)
    Reader(cluster)
    path = bed.folder / "guest.toml"
    path.write_text(f'[inputs]\nout = "f32[lane=16]"\n[stages.z]\nkind = "{kind}"\nfrom = "out"\n[outputs]\nz = "z"\n')
    cluster.add(retune.Program.load(path), "guest")
    remove_once_read(cluster, "guest.z")
    return cluster


def assert_that_a_node_can_be_drained(bed, cluster):
    drain = Call(bed.run, "drain", "n0", seconds=15)
    drain.ends_within(20)
    single_copies = cluster.status()["single_copies"]
    has_returned = drain.error is None and drain.value.returncode == 0
    assert has_returned, f"`drain` hangs; status counts {single_copies} single copies"
    assert eventually(lambda: cluster.status()["single_copies"] == 0, 10), "status counts a single copy for ever"


def test_a_node_can_be_drained_after_a_guest_with_state_has_gone(bed):
    assert_that_a_node_can_be_drained(bed, add_and_remove_a_guest(bed, "accumulate"))


def test_control_a_node_can_be_drained_after_a_guest_without_state_has_gone(bed):
    assert_that_a_node_can_be_drained(bed, add_and_remove_a_guest(bed, "copy"))


def test_a_node_can_be_drained_after_the_hosts_only_state_has_gone(bed):
    """As after `retune remove peaks` in programs/search.toml."""
    path = bed.folder / "host.toml"
    stages = '[stages.copy]\nfrom = "x"\n[stages.accumulate]\nfrom = "x"\n'
    path.write_text(f'frame = 1024\n[inputs]\nx = "f32[lane=16]"\n{stages}[outputs]\nout = "copy"\ntotal = "accumulate"\n')
    cluster = bed.start(3)
    cluster.submit(retune.Program.load(path))
    bed.keep_feeding(noise(1024, 16), times_a_second=50)
    Reader(cluster)
    remove_once_read(cluster, "total")
    assert_that_a_node_can_be_drained(bed, cluster)
