"""docs/local-cluster.md: "A node rereads its blocks slowly in the background, and one that no longer matches its
checksum is copied again from another node." """

import time

import pytest

from durability_kit import allow, await_all_clear, await_state, kill, restart, start
from testbed import Reader, eventually, noise, require

FRAME, FRAMES, LANES = 1024, 12, 16


def lose_the_partner_of_a_block(bed, *, is_rotten):
    allow(150)
    cluster, tokens = start(bed, 4), noise(FRAMES * FRAME, LANES)
    cluster.submit(bed.copying(frame=FRAME, lanes=LANES), tune=False)
    with cluster.source("x") as source:
        for frame in range(FRAMES):
            source.send(tokens[frame * FRAME :][:FRAME])
            source.flush()
    # No node keeps a block in memory across a restart.
    kill(bed, *bed.names)
    files = {name: bed._data / name / "blocks" for name in bed.names}
    # A block whose sync was slow is also on a spare.
    for frame in range(FRAMES):
        head = tokens[frame * FRAME :][:4].tobytes()
        places = {name: file.read_bytes().find(head) for name, file in files.items()}
        if len(holders := [name for name in bed.names if places[name] >= 0]) == 2:
            break
    require(len(holders) == 2, "a block that only two nodes hold")
    restart(bed, *bed.names)
    time.sleep(1)
    await_state(bed, "up", *bed.names)
    await_all_clear(bed)
    if is_rotten:
        with open(files[holders[0]], "r+b") as file:
            file.seek(places[holders[0]])
            file.write(b"rot")
        eventually(lambda: sum(head in it.read_bytes() for it in files.values()) >= 2, 90)

    await_all_clear(bed)
    kill(bed, holders[1], wipe=True)
    reader = Reader(cluster, expected=tokens)
    assert eventually(lambda: reader.tokens == len(tokens), 20), f"the block is lost: {bed.waiting_for()}"
    assert reader.is_exact


def test_a_rotten_copy_is_found_before_it_is_the_last(bed):
    """Three bytes of one copy change, in a store of under 1 MiB. After 90 s, with no single copy in status, the node
    with the other copy is lost. Needs up to 150 s."""
    lose_the_partner_of_a_block(bed, is_rotten=True)


def test_control_a_sound_copy_outlasts_its_partner(bed):
    lose_the_partner_of_a_block(bed, is_rotten=False)
