"""Small programs for the tests in this folder."""

import numpy as np

import retune

FRAME = 256
TOKEN = "i32[lane=4]"


def numbered(tokens):
    return np.arange(4 * tokens, dtype=np.int32).reshape(-1, 4)


def program(bed, name, stage='kind = "copy"', token=TOKEN, frame=FRAME):
    """The input `x` goes through the one stage `y` to the output `out`."""
    path = bed.folder / f"{name}.toml"
    path.write_text(
        f'frame = {frame}\n[inputs]\nx = "{token}"\n[stages.y]\nfrom = "x"\n{stage}\n[outputs]\nout = "y"\n'
    )
    return retune.Program.load(path)


def fragile(bed, firing):
    """A copy that fails at this firing."""
    (bed.folder / "fragile.py").write_text(
        "from retune.language import *\n\n\n@stage\n"
        'def fragile(x: Read(i32["lane"]), y: Write(i32["lane"])):\n'
        f"    assert firing() != {firing}\n"
        "    for lane in range(len(x[0])):\n"
        "        y[0, lane] = x[0, lane]\n"
    )
    return program(bed, "fragile", 'kind = "fragile.py:fragile"')


def run_status(bed):
    return bed.cluster.status()["run"]
