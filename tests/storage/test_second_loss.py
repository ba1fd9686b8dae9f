"""After two losses, `forget` and `status` must say that an absent node may have the last copy."""

import pytest
from durability_kit import await_all_clear, await_state, blocks, kill, restart, start
from testbed import Reader, eventually, noise, require

FRAME, LANES = 1024, 4
TOKENS = noise(100 * FRAME, LANES)


def lose_two(bed, nodes):
    """Nobody reads, so nothing asks for the blocks that are gone."""
    cluster = start(bed, nodes)
    cluster.submit(bed.copying(frame=FRAME, lanes=LANES), tune=False)
    cluster.feed("x", TOKENS, close=True)
    await_all_clear(bed)
    kill(bed, "n0", "n1")


def names_both(bed):
    lines = bed.cluster.status()["waiting_for"]
    return any(all(words in line for words in ["n0", "n1", "may have the last copy"]) for line in lines)


def test_forget_refuses_a_node_whose_partner_is_only_silent(bed):
    """Of three nodes, only one is ever marked down."""
    lose_two(bed, 3)
    require(eventually(lambda: {"n0", "n1"} & set(bed.nodes_that_are("down")), 20), "one to be marked down")
    answer = bed.run("forget", bed.nodes_that_are("down")[0])
    assert answer.returncode != 0 and "accept" in answer.stderr
    assert eventually(lambda: names_both(bed), 20)


@pytest.mark.parametrize("outcome", ["return", "are given up"])
def test_status_is_not_clear_while_input_may_be_on_no_live_node(bed, outcome):
    lose_two(bed, 4)
    await_state(bed, "down", "n0", "n1")
    assert names_both(bed) and bed.cluster.status()["stale_nodes"] >= 2
    if outcome == "return":
        restart(bed, "n0", "n1")
        reader = Reader(bed.cluster, expected=TOKENS)
        assert eventually(lambda: reader.tokens == len(TOKENS), 20) and reader.is_exact
    else:
        assert all(bed.run("forget", name, "--accept-loss").returncode == 0 for name in ["n0", "n1"])
    assert eventually(lambda: not names_both(bed) and bed.cluster.status()["stale_nodes"] == 0, 20)


def test_no_disk_is_to_be_kept_once_the_input_has_ended_and_is_freed(bed):
    lose_two(bed, ["a", "a", "b", "c"])
    await_state(bed, "down", "n0", "n1")
    reader = Reader(bed.cluster, expected=TOKENS)
    require(eventually(lambda: reader.tokens == len(TOKENS), 20), "all output")
    require(eventually(lambda: not any(blocks(bed).values()), 20), "all input to be freed")
    assert eventually(lambda: not names_both(bed) and bed.cluster.status()["stale_nodes"] == 0, 20)
    assert bed.run("forget", "n0").returncode == 0
    restart(bed, "n1")
    await_state(bed, "up", "n1")
    assert not bed.nodes()["n1"]["catching_up"]
