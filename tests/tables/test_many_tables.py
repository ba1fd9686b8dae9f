"""A cluster takes as many tables as docs/programs.md says, and beyond that it says how many it would take."""

import numpy as np
import pytest

import retune
from testbed import Call, Reader, eventually, noise, require


def run_a_chain_of_gains(bed, stages):
    reads = ["x"] + [f"s{index}" for index in range(stages)]
    chain = "".join(f's{index} = {{ kind = "gain", from = "{reads[index]}" }}\n' for index in range(stages))
    path = bed.folder / "chain.toml"
    path.write_text(f'frame = 64\n[inputs]\nx = "f32[lane=4]"\n[stages]\n{chain}[outputs]\nout = "{reads[-1]}"\n')
    program, tokens = retune.Program.load(path), noise(256, 4)
    require(np.array_equal(program.reference(x=tokens)["out"], tokens), "the program to be sound")
    submit = Call(bed.start(2).submit, program)
    require(submit.ends_within(30), "an answer to the submission")
    assert not submit.refused, f"a sound program of {stages} stages was refused: {submit.error}"
    submit.result()
    reader = Reader(bed.cluster, expected=tokens)
    source = bed.cluster.source("x")
    source.send(tokens)
    source.close()
    assert eventually(lambda: reader.tokens == len(tokens), 20) and reader.is_exact


def test_a_cluster_takes_a_thousand_stages_with_a_table_each(bed):
    run_a_chain_of_gains(bed, 1000)


def test_a_refusal_names_a_number_of_tables_that_the_cluster_takes(bed):
    with pytest.raises(AssertionError, match=r"the number of the program's tables is 2000, and may be at most 10\d\d"):
        run_a_chain_of_gains(bed, 2000)


def test_control_a_cluster_takes_five_hundred(bed):
    run_a_chain_of_gains(bed, 500)
