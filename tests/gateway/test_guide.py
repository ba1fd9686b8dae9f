"""The trial in the gateway's guide works as it is written, but on a cluster and a port of the test's own."""

from pathlib import Path

from files_kit import Shell
from testbed import free_port, require

ROOT = Path(__file__).parents[2]


def test_the_trial_in_the_guide(bed):
    text = (ROOT / "docs/gateway.md").read_text().replace("7148", str(free_port()))
    start, script, finish = text.replace("programs/", f"{ROOT}/programs/").split("```")[1:6:2]
    submit, gateway = (it.removeprefix("retune ").rstrip(" &") for it in start.splitlines()[-2:])
    shell = Shell.of_cluster(bed)
    shell.does(submit)
    process = bed.processes["gateway"] = shell.start(gateway)
    require("listening" in (said := process.stdout.readline()), f"a gateway, not {said}")

    exec(script.removeprefix("python"), {})

    assert process.wait(60) == 0
    for line in finish.strip().splitlines()[:-1]:
        shell.does(line.removeprefix("retune "))
    real = shell.load("real.npy")
    assert real.shape == (6, 4) and (real == 1).all() and shell.load("beams.npy").all()
