"""A run and its guests share one allowance, which covers compiling. In each test, to refuse the program is a fair defence."""

import os
from pathlib import Path

import retune
from testbed import Call, eventually, noise, require

WITH_A_LIST = """
LIST = [i for i in range(2**18)]

@stage
def s(x: Read(f32[...]), y: Write(f32[...])):
    y[0] = x[0] + f32(LIST[firing() % 2**18])
"""


def chain(bed, source, stages):
    """None if the program is refused."""
    names = ["x"] + [f"s{index}" for index in range(stages)]
    steps = "".join(f'[stages.{to}]\nkind = "s.py"\nfrom = "{start}"\n' for start, to in zip(names, names[1:]))
    (bed.folder / "s.py").write_text(source)
    (bed.folder / "chain.toml").write_text(f'[inputs]\nx = "f32[lane=16]"\n{steps}[outputs]\nout = "{names[-1]}"\n')
    try:
        return retune.Program.load(bed.folder / "chain.toml")
    except retune.ProgramError as refusal:
        require("too much memory" in str(refusal) or "too long" in str(refusal), f"a refusal for cost, not {refusal}")
        return None


def of_nodes(bed, file):
    return [Path(f"/proc/{bed.processes[name].pid}/{file}").read_text() for name in bed.names]


def peak_mib(bed):
    return max(int(status.split("VmHWM:")[1].split()[0]) >> 10 for status in of_nodes(bed, "status"))


def processor_seconds(bed):
    fields = [stat.rpartition(")")[2].split() for stat in of_nodes(bed, "stat")]
    return max(int(it[11]) + int(it[12]) for it in fields) / os.sysconf("SC_CLK_TCK")


def test_guests_together_keep_a_node_within_its_memory(bed):
    """Each is within the 64 MiB that one program may keep. No input ever comes."""
    guest = chain(bed, WITH_A_LIST, 25)
    if not guest:
        return
    cluster = bed.start(2, memory="256MiB")
    cluster.submit(bed.copying(frame=1024, lanes=16), tune=False)
    for index in range(8):
        add = Call(cluster.add, guest, f"guest{index}", best_effort=True)
        require(add.ends_within(90), "an answer to `add`")
        if add.refused:
            return
        add.result()
        assert peak_mib(bed) <= 256, f"with {index + 1} guests a node with --memory 256MiB has had {peak_mib(bed)} MiB"


def run_tangents(bed, *, stages, each):
    head = "@stage\ndef s(x: Read(f32[...]), y: Write(f32[...])):\n    v = x[0]\n"
    program = chain(bed, head + "    v = tan(v)\n" * each + "    y[0] = v\n", stages)
    if not program:
        return
    cluster = bed.start(2, memory="1GiB")

    def run():
        cluster.submit(program, tune=False)
        cluster.feed("x", noise(1, 16), close=True)
        cluster.read("out").all()

    call = Call(run)
    require(eventually(lambda: call.ends_within(0) or processor_seconds(bed) > 20, 120), "an end, or a busy node")
    assert call.ends_within(0), f"a node has worked for 20 s, and the only token has not come: {bed.waiting_for()}"
    require(call.refused or not call.error, f"output or a refusal, not {call.error}")


def test_a_program_that_is_accepted_compiles_within_the_time_allowed_for_checking(bed):
    """This counts the processor's time, and not the clock's."""
    run_tangents(bed, stages=200, each=1000)


def test_control_a_program_that_is_quick_to_compile(bed):
    run_tangents(bed, stages=2, each=10)
