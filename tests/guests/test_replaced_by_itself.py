"""A run that has replaced its program by itself answers every command as an unbroken run does."""

import re
import tomllib

import numpy as np
import pytest
from array_site import ROOT
from files_kit import dada

import retune

SIZES = dict(antennas=4, channels=16, beams=2, integrate=4, trials=8)
OBSERVATION = dict(frequency=777e6, start="2027-01-04T10:00:00Z", source_name="B0329+54")
AT, SAMPLES = 1 << 14, 1 << 16


def random_tokens(token, count):
    return np.random.default_rng(0).integers(-9, 10, (count, *token.shape)).astype(token.dtype)


def answer(site, line, file=None):
    """How a command ends, what it says, and the file that it writes."""
    child = site.start(line)
    said = re.sub(r"[\s│|]+|\.\w+\.part", "", "".join(child.communicate(timeout=120))).replace("scan2.", "")
    written = [path.read_bytes() for path in site.folder.glob(file)] if file else []
    for path in [*site.folder.glob("made*"), *site.folder.glob(".made*")]:
        path.unlink()
    return child.returncode, said, written


def gateway_answer(site, input, layout):
    """What it says until it listens or has refused."""
    child = site.start(f"gateway {input} --listen 127.0.0.1:0 {layout}")
    has_listened = any("listening" in line for line in child.stdout)
    child.kill()
    return has_listened or re.sub(r"[\s│|]+", "", child.communicate()[1]).replace("scan2.", "")


def labels(cluster, output):
    try:
        return repr(cluster.labels(output))
    except retune.ProgramError as error:
        return str(error).replace("scan2.", "")


def observe(site, path, replace_at):
    """Runs the program, and returns the answers that must not depend on a replacement, and then its outputs."""
    known = tomllib.loads(path.read_text()).get("parameters", {})
    defines = {name: value for name, value in (SIZES | OBSERVATION).items() if name in known}
    words = f"{path} " + " ".join(f"-D {name}={value}" for name, value in defines.items())
    program, cluster = retune.Program.load(path, **defines), retune.Cluster(site.folder / site.cluster_file)
    every = {name: SIZES["channels"] if name == "arrived" else 1 for name in program.inputs}
    inputs = {name: random_tokens(token, SAMPLES // every[name]) for name, token in program.inputs.items()}
    site.retune(f"submit {words} --keep 600")
    prefix, answers = "" if replace_at is None else "scan2.", {}
    if prefix:
        assert "note" not in site.retune(f"replace {words} --name scan2 --at {replace_at}")
    first, tokens = next(iter(inputs.items()))
    for keys in dict(FREQ=5), dict(FREQ=777, TSAMP=3):
        (site.folder / "other.dada").write_bytes(dada(tokens, NANT=SIZES["antennas"], **keys))
        answers["feed", str(keys)] = answer(site, f"feed {first} --from other.dada --at 1")
    answers["add"] = answer(site, f"add {words} --name beside --best-effort --at {AT}")
    for name in program.outputs:
        answers["labels", "beside", name] = labels(cluster, f"beside.{name}")
    for name, token in program.tables.items() if not replace_at else []:
        site.save("table.npy", np.zeros(token.shape, token.dtype))
        answers["set", name] = answer(site, f"set {prefix}{name}=table.npy --at {3 * AT}")
    for name, tokens in inputs.items():
        site.save(f"{name}.npy", tokens)
        answers["feed", name] = answer(site, f"feed {name} --from {name}.npy --close")
    for kind in "npy", "dada":
        answers["dump", kind] = answer(site, f"dump --from {AT - 64} --to {AT + 64} -o made.{kind}", "made.*")
    if replace_at:
        cut = {name: tokens[replace_at // every[name] :] for name, tokens in inputs.items()}
        unbroken, afresh = program.reference(**inputs), program.reference(**cut)
        for name in program.outputs:
            old = cluster.read(name).all()
            assert old.tobytes() == unbroken[name][: len(old)].tobytes()
            assert cluster.read(prefix + name).all().tobytes() == afresh[name].tobytes()
    else:
        site.retune(f"tables --save history{replace_at} --follow")
        replay = f"reference {words} --history history{replace_at}"
        replay += " --guest scan2" * bool(prefix and program.tables)
        replay += "".join(f" --input {name}={name}.npy" for name in inputs)
        for name in program.outputs:
            answers["labels", name] = labels(cluster, prefix + name)
            answers["trigger", name] = answer(site, f"trigger {prefix}{name} --threshold 6 --subscription t")
            for kind in "npy", "fil", "dada":
                read = (
                    f"read {prefix}{name} --subscription {kind} --to made{'{beam}' * (kind != 'npy')}.{kind}"
                )
                answers["read", name, kind] = answer(site, read, f"made{'0' * (kind != 'npy')}.{kind}")
            assert answers["read", name, "npy"][0] == 0
            site.retune(f"{replay} --output {name}=again.npy --force")
            assert site.load("again.npy").tobytes() == cluster.read(prefix + name).all().tobytes()
    site.retune("stop --discard-unread")
    if "arrived" in inputs:
        site.retune(f"submit {words}")
        if prefix:
            site.retune(f"replace {words} --name scan2 --at {replace_at}")
        for layout in "vdif --stations 0", "meerkat-digitiser", "meerkat-fengine", None:
            answers["gateway", layout] = gateway_answer(site, first, f"--layout {layout}" if layout else "")
        site.retune("stop --discard-unread")
    return answers


@pytest.mark.parametrize("path", sorted((ROOT / "programs").glob("*.toml")), ids=lambda path: path.stem)
def test_no_command_can_tell_that_a_program_has_replaced_itself(site, path):
    site.up("--nodes 2 --cores 1 --memory 1GiB --disk 256MiB")
    unbroken = observe(site, path, None)
    assert unbroken["dump", "npy"][0] == 0
    # At position zero even the state is the same. Later, only what reads the input can be compared.
    for at in 0, AT:
        for command, found in observe(site, path, at).items():
            assert found == unbroken[command], (at, command)
