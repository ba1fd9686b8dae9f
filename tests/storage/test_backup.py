"""A node's folder is put back from a copy that was made while the node ran."""

from durability_kit import await_all_clear, await_state, kill, restart, start
from testbed import Reader, eventually, noise, require

FRAME, FRAMES, LANES = 1024, 600, 1


def test_blocks_that_a_backup_lists_but_lacks_are_not_counted_as_copies(bed):
    """The copy passed some pages before their blocks were written, and reached the journal afterwards.
    They are the oldest blocks, which the scrub would meet only after a minute."""
    cluster, tokens = start(bed, 2), noise(FRAMES * FRAME, LANES)
    cluster.submit(bed.copying(frame=FRAME, lanes=LANES), tune=False)
    with cluster.source("x") as source:
        source.send(tokens)
    await_all_clear(bed)

    kill(bed, "n0")
    with open(bed._data / "n0" / "blocks", "r+b") as file:
        content = file.read()
        for frame in range(5):
            place = content.find(tokens[frame * FRAME :][:16].tobytes())
            require(place >= 0, "the block to be on n0")
            file.seek(place)
            file.write(bytes(4096))
    restart(bed, "n0")
    require(eventually(lambda: bed.nodes()["n0"]["pid"] == bed.processes["n0"].pid, 20), "n0 to join")
    await_state(bed, "up", "n0")
    await_all_clear(bed, 60)

    kill(bed, "n1", wipe=True)
    restart(bed, "n1")
    reader = Reader(cluster, expected=tokens)
    assert eventually(lambda: reader.tokens == len(tokens), 40), f"input is lost: {bed.waiting_for()}"
    assert reader.is_exact
