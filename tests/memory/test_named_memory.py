"""A program is refused for want of memory. On nodes of the size that the refusal names, it runs to its end within that much."""

import re

import pytest

import retune
from allowances import load, peak_mib
from testbed import Call, Reader, Testbed, noise, require

LANES = 256
LAST = '\n[stages.out]\nkind = "max"\nfrom = "wide"\naxis = "lane"\n[outputs]\nout = "out"\n'
SMOOTH = '[stages.wide]\nkind = "smooth"\nweight = 0.5\nfrom = '

# Each has about 64 MiB at once. The number is how many tokens it is fed.
PROGRAMS = {
    "initial tokens": (SMOOTH + '{ stream = "x", delay = 65000 }', 4000),
    "a rare firing": ('[stages.mean]\nfrom = "x"\nover = 65000\n[stages.burst]\nkind = "repeat"\nfrom = "mean"\ntimes = 65000\n' + SMOOTH + '"burst"', 200_000),
    "a loop": ('[stages.wide]\nkind = "add"\nfrom = ["x", { stream = "fainter", delay = 65000 }]\n[stages.fainter]\nkind = "scale"\nfrom = "wide"\nby = 0.5', 150_000),
    "state behind a delay": ('[stages.slow]\nkind = "smooth"\nweight = 0.5\nfrom = "x"\n[stages.wide]\nkind = "add"\nfrom = ["x", { stream = "slow", delay = 65000 }]', 150_000),
    "held tokens": ('[stages.wide]\nkind = "fir"\nfrom = "x"\ntaps = 3\ndecimate = 65000', 200_000),
}  # fmt: skip


def named_mib(folder, text, nodes):
    folder.mkdir()
    small = Testbed(folder)
    try:
        with pytest.raises(retune.ClusterError, match="would need") as refusal:
            small.start(nodes, memory="64MiB", disk="2GiB").submit(load(small, text), tune=False)
    finally:
        small.close()
    return int(re.search(r"would need (\d+) MiB", str(refusal.value))[1])


def run_in_the_named_memory(bed, stages, tokens, nodes):
    text = f'frame = 4096\n[inputs]\nx = "f32[lane={LANES}]"\n{stages}{LAST}'
    mib = named_mib(bed.folder / "small", text, nodes)
    program, x = load(bed, text), noise(tokens, LANES)
    bed.start(nodes, memory=f"{mib}MiB", disk="2GiB").submit(program, tune=False)
    expected = program.run(x=x)["out"]
    reader = Reader(bed.cluster, expected=expected)
    Call(bed.cluster.feed, "x", x, close=True)
    require(reader.call.ends_within(120), f"output to reach its end, not {reader.tokens} of {len(expected)}")
    assert reader.tokens == len(expected) and reader.is_exact
    return mib


def assert_within(bed, mib):
    assert peak_mib(bed) <= mib, f"a node with --memory {mib}MiB has had {peak_mib(bed)} MiB resident"


@pytest.mark.parametrize("name", PROGRAMS)
def test_the_memory_that_a_refusal_names_will_do(bed, name):
    assert_within(bed, run_in_the_named_memory(bed, *PROGRAMS[name], nodes=3))


# It needs over 20 s of a core, which crowded cores do not give it within its 120 s.
@pytest.mark.timed
def test_the_named_memory_will_do_for_a_carry_that_is_larger_than_any_one_node(bed):
    stages = PROGRAMS["a loop"][0].replace("65000", "200000")
    assert_within(bed, run_in_the_named_memory(bed, stages, 400_000, nodes=8))
