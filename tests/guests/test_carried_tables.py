"""A table that was set live goes on in the program that takes over, unless the operator says otherwise."""

import signal
import time

import numpy as np
import pytest
from control_plane import ThreeControllers
from files_kit import Shell
from testbed import Call, Reader, eventually, require

import retune

FRAME, AT = 256, 1 << 17
PROGRAM = """frame = 256
inputs.x = "f32[lane=4]"
tables.gains = 1.0
stages.y = { from = "x", kind = "gain", gains = "gains" }
outputs.out = "y"
"""
CHECK = """from retune.language import *

@stage(independent="lane")
def check(x: Read(f32["lane"]), y: Write(f32["lane"])):
    assert x[0] != 77
    y[0] = x[0]
"""


def prepare(bed, first="p.toml"):
    shell = Shell.of_cluster(bed)
    texts = dict(p=PROGRAM, renamed=PROGRAM.replace("s.gains", "s.cal").replace('"gains"', '"cal"'))
    texts["named"] = PROGRAM.replace("1.0", '"five.npy"')
    texts["narrow"] = (
        PROGRAM.replace('from = "x"', 'from = "c"')
        + 'stages.c = { from = "x", kind = "select", axis = "lane", stop = 2 }'
    )
    texts["fragile"] = (
        PROGRAM.replace('from = "x"', 'from = "c"') + 'stages.c = { from = "x", kind = "check.py" }'
    )
    for name, text in texts.items():
        shell.write(f"{name}.toml", text.encode())
    shell.write("check.py", CHECK.encode())
    for name, value in dict(two=2, three=3, four=4, five=5).items():
        np.save(bed.folder / f"{name}.npy", np.full(4, value, np.float32))
    shell.does(f"submit {first}")
    return shell


def refusal(shell, line):
    is_done, said = shell.tries(line)
    assert not is_done, said
    return said


def steps(output, start):
    """Each gain that an input of ones has met, by the position from which it did."""
    gains = output[:, 0]
    return {start + int(it): float(gains[it]) for it in np.flatnonzero(np.diff(gains, prepend=0))}


def finish(bed, length=AT + 8 * FRAME, **starts):
    reading = {name: Call(bed.cluster.read(f"{name}.out").all) for name in starts}
    bed.cluster.feed("x", np.ones((length, 4), np.float32), close=True)
    return [
        steps(reading[name].result(), start)
        for name, start in starts.items()
        if reading[name].ends_within(60)
    ]


@pytest.mark.parametrize("set_at", [0, 1000])
def test_every_version_carries_over_and_the_history_replays_it(bed, set_at):
    shell = prepare(bed)
    shell.does(f"set gains=two.npy --at {set_at}")
    shell.does(f"set gains=three.npy --at {AT + 300}")
    assert "table s1.gains carries on from gains" in shell.does(f"replace p.toml --name s1 --at {AT}")
    assert "table s2.gains carries on from s1.gains" in shell.does(
        f"replace p.toml --name s2 --at {AT + 1024}"
    )
    bed.cluster.feed("x", np.ones((AT + 2048, 4), np.float32), close=True)
    outputs = {name: bed.cluster.read(f"{name}.out").all() for name in ("s1", "s2")}
    assert [steps(it, 0) for it in outputs.values()] == [{0: 2, 300: 3}, {0: 3}]
    shell.does("tables --save history")
    np.save(bed.folder / "in.npy", np.ones((1024, 4), np.float32))
    for name, output in outputs.items():
        shell.does(
            f"reference p.toml --history history --guest {name} --input x=in.npy --output out={name}.npy"
        )
        assert shell.load(f"{name}.npy").tobytes() == output.tobytes()


def test_what_is_set_while_scans_are_queued_reaches_each_that_has_none_of_its_own(bed):
    shell = prepare(bed)
    starts = {f"s{it}": AT + 512 * it for it in range(4)}
    for name, at in starts.items():
        assert "carries on" not in shell.does(f"replace p.toml --name {name} --at {at}")
    shell.does("set gains=two.npy --at 5000")
    shell.does("set s2.gains=four.npy --at 2000")
    shell.does(f"set s1.gains=five.npy --at {AT + 600}")
    shell.does("set gains=three.npy --at 6000")
    assert "`s0.gains`" in refusal(shell, f"set gains=two.npy --at {AT}")
    assert finish(bed, **starts) == [{AT: 3}, {AT + 512: 3, AT + 600: 5}, {AT + 1024: 4}, {AT + 1536: 4}]


@pytest.mark.parametrize(
    ("first", "scan", "complaint", "flags", "gain"),
    [
        ("p.toml", "p.toml", None, "--drop gains", 1),
        ("p.toml", "p.toml -D gains=four.npy", None, "", 4),
        ("p.toml", "p.toml -D gains=two.npy", None, "", 2),
        ("p.toml -D gains=four.npy", "p.toml", None, "", 2),
        ("named.toml", "named.toml", None, "", 2),
        ("p.toml -D gains=four.npy", "p.toml -D gains=four.npy", "--carry gains=gains", "--carry gains", 2),
        ("p.toml", "named.toml", "other contents", "--drop gains", 5),
        ("p.toml", "renamed.toml", "no table of that name", "--carry cal=gains", 2),
        ("p.toml", "narrow.toml", "f32[lane=2]", "--drop gains", 1),
    ],
)
def test_the_operator_is_asked_only_where_the_intent_is_open(bed, first, scan, complaint, flags, gain):
    shell = prepare(bed, first)
    shell.does("set gains=two.npy")
    line = f"replace {scan} --name s1 --at {FRAME}"
    if complaint:
        before = shell.does("tables")
        assert complaint in (said := refusal(shell, line)) and "--drop gains" in said
        assert shell.does("tables") == before and "s1" not in shell.does("status")
    shell.does(f"{line} {flags}")
    assert finish(bed, 4 * FRAME, s1=FRAME) == [{FRAME: gain}]


def test_a_replacement_has_the_small_array_that_python_gave_its_stage(bed):
    def program(gain):
        program = retune.Program(frame=FRAME)
        x, gains = program.input("x", "f32[lane=4]"), np.full(4, gain, np.float32)
        program.output("out", program.stage("gain", x, name="y", gains=gains))
        return program

    cluster = bed.start(2)
    cluster.submit(program(1))
    cluster.set_table("y.gains", np.full(4, 7), at=10)
    with pytest.raises(retune.ClusterError, match="is given the contents that it had before"):
        cluster.replace(program(1), "s1", at=FRAME)
    cluster.replace(program(5), "s1", at=FRAME)
    assert finish(bed, 4 * FRAME, s1=FRAME) == [{FRAME: 5}]


def test_flags_that_make_no_sense_are_refused(bed):
    shell = prepare(bed)
    assert "no table `gain`" in refusal(shell, "replace p.toml --drop gain")
    assert "no table `cal`" in refusal(shell, "replace p.toml --carry cal=gains")
    assert "no table `cal`" in refusal(shell, "replace renamed.toml --carry cal")
    assert "both" in refusal(shell, "replace p.toml --carry gains --drop gains")
    assert "f32[lane=2]" in refusal(shell, "replace narrow.toml --carry gains")


@pytest.mark.parametrize(
    ("how", "gain"), [("set", 4), ("carry", 2), ("drop", 1), ("set_later", 2), ("removed_first", 2)]
)
def test_a_handover_by_add_and_remove_loses_no_table(bed, how, gain):
    shell, remove = prepare(bed), f"remove out --at {AT}"
    if how != "set_later":
        shell.does("set gains=two.npy --at 100")
    if how == "removed_first":
        shell.does("add p.toml --name look --best-effort --at 0")
        shell.does(f"{remove} --discard-unread")
    shell.does(f"add p.toml --name s1 --at {AT}" + " --carry gains" * (how == "carry"))
    if how in ("set", "drop"):
        assert "`s1.gains`" in refusal(shell, remove)
    if how == "set":
        shell.does("set s1.gains=four.npy")
    shell.does(remove + " --drop gains" * (how == "drop"))
    if how == "set_later":
        shell.does("set gains=two.npy --at 100")
    assert finish(bed, s1=AT) == [{AT: gain}]


@pytest.mark.parametrize("is_set_first", [False, True])
def test_a_queued_scan_inherits_from_a_program_that_has_come_between(bed, is_set_first):
    shell = prepare(bed)
    shell.does(f"replace p.toml --name s2 --at {AT + 1024}")
    shell.does(f"add p.toml --name s1 --at {AT}")
    lines = [f"remove out --at {AT}", f"set s1.gains=four.npy --at {AT + 300}"]
    for line in reversed(lines) if is_set_first else lines:
        shell.does(line)
    assert finish(bed, s1=AT, s2=AT + 1024) == [{AT: 1, AT + 300: 4}, {AT + 1024: 4}]


def test_a_mend_has_the_versions_that_the_failed_scan_would_have_had(bed):
    shell, ones = prepare(bed), np.ones((8 * FRAME, 4), np.float32)
    shell.does("replace fragile.toml --name s1 --at 0")
    for name, at in dict(two=100, three=700, four=1500).items():
        shell.does(f"set s1.gains={name}.npy --at {at}")
    ones[1000, 1], scan = 77, Reader(bed.cluster, "s1.out")
    bed.cluster.feed("x", ones, close=True)
    require(scan.call.ends_within(30) and isinstance(scan.call.error, retune.StageFault), "the fault")
    mend = bed.cluster.add(retune.Program.load(bed.folder / "p.toml"), "mend", mends="s1")
    assert mend.carried == {"mend.gains": "s1.gains"}
    assert steps(bed.cluster.read("mend.out").all(), mend.start) == {1000: 3, 1500: 4}


def test_contents_that_the_nodes_have_dropped_are_asked_for(bed):
    shell = prepare(bed)
    shell.does("set gains=two.npy")
    shell.does("add renamed.toml --name look --best-effort --at 0")
    shell.does("remove out --at 1024 --discard-unread")
    Reader(bed.cluster), Reader(bed.cluster, "look.out", best_effort=True)
    bed.keep_feeding(np.ones((FRAME, 4), np.float32), times_a_second=20)

    def has_left():
        run = bed.cluster.status()["run"]
        return len(run["plans"]) == 1 and "is left out" in bed.run("why").stdout

    require(eventually(has_left, 40), "the first program to leave")
    time.sleep(1)
    assert "-D gains=FILE" in refusal(shell, "replace p.toml --name s1")
    shell.does("replace p.toml --name s1 -D gains=two.npy")
    assert next(iter(bed.cluster.read("s1.out")))[0, 0] == 2


@pytest.mark.parametrize("kills", [False, True])
def test_updates_that_race_with_replacements_are_carried_or_refused(bed, kills):
    """Joined together, the scans must have each version from just where its `set` said."""
    controllers = ThreeControllers(bed)
    (bed.folder / "p.toml").write_text(PROGRAM)
    cluster, program = bed.cluster, retune.Program.load(bed.folder / "p.toml")
    cluster.submit(program, lead=1)
    bed.keep_feeding(np.ones((FRAME, 4), np.float32), times_a_second=20)
    scans, versions, refused = {"": 0}, {0: 1}, []

    def calibrate():
        """It turns to the next scan only when it is told that its table has ended."""
        place, operator = 0, retune.Cluster(bed.file)
        while len(scans) < 4 or place < 3:
            gain = max(versions.values()) + 1
            try:
                versions[
                    operator.set_table(f"s{place}.gains" if place else "gains", np.full(4, gain, "f4"))
                ] = gain
            except retune.ClusterError as error:
                refused.append(str(error))
                place += "did you mean" in str(error)
            time.sleep(0.05)

    def collect(name):
        arrays = []
        Call(lambda: [arrays.append(np.array(it)) for it in cluster.read(f"{name}out")])
        return arrays

    outputs, calibrating = [collect("")], Call(calibrate)
    for number in 1, 2, 3:
        require(eventually(lambda: len(versions) > 2 * number, 30), "updates")  # noqa: B023
        at = cluster.status()["run"]["ingested"] + (300 if kills and number == 2 else 120) * FRAME
        replacing = Call(cluster.replace, program, f"s{number}", at=at)
        require(replacing.ends_within(40), "the replacement")
        scans[f"s{number}."] = replacing.result().start
        outputs.append(collect(f"s{number}."))
        # The next leader must know that this scan is still to get the updates of the last.
        if kills and number == 2:
            bed.signal([controllers.leader()], signal.SIGKILL)
            elected = len(versions)
            require(eventually(lambda: len(versions) > elected + 1, 30), "updates under a new leader")  # noqa: B023
            require(max(versions) < at, "an update of the old table under the new leader")
    assert calibrating.ends_within(60) and not calibrating.error
    end = max(*versions, *scans.values()) + FRAME
    assert eventually(lambda: sum(len(it) for arrays in outputs for it in arrays) > end, 60)
    assert steps(np.concatenate([it for arrays in outputs for it in list(arrays)]), 0) == versions, refused
