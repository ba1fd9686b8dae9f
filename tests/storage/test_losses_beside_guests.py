"""Lost input in a run whose program has been changed."""

import numpy as np
import pytest
from durability_kit import await_all_clear, await_state, kill, restart, start
from testbed import Reader, eventually, require

import retune

FRAME, LANES = 1024, 4


def program(bed, stage, name="program"):
    path = bed.folder / f"{name}.toml"
    path.write_text(
        f'frame = {FRAME}\n[inputs]\nx = "i32[lane={LANES}]"\n[stages.y]\nfrom = "x"\n{stage}\n[outputs]\nout = "y"\n'
    )
    return retune.Program.load(path)


def counting(frames):
    return np.arange(1, frames * FRAME * LANES + 1, dtype=np.int32).reshape(-1, LANES)


def lose(bed, *names):
    await_all_clear(bed)
    kill(bed, *names, wipe=True)
    await_state(bed, "down", *names)
    require(eventually(lambda: bed.cluster.status()["run"]["missing"], 20), "input to be missing")


@pytest.mark.filterwarnings("ignore:input was lost")
def test_a_lost_frame_costs_only_its_own_long_sum_beside_a_guest(bed):
    over, cluster, tokens = 20 * FRAME, start(bed, 4), counting(120)
    cluster.submit(program(bed, f'kind = "sum"\nover = {over}\ntype = "i64"'), tune=False)
    cluster.add(program(bed, 'kind = "copy"', "guest"), "guest", at=0, best_effort=True)
    source = cluster.source("x")
    source.send(tokens[:FRAME])
    source.flush()
    holders = [
        it for it in bed.names if tokens[:FRAME].tobytes() in (bed._data / it / "blocks").read_bytes()
    ][:2]
    lose(bed, *holders)
    source.send(tokens[FRAME : 4 * over])
    source.flush()
    # A node that has restarted may have worked off all that backlog.
    kill(bed, other := min(set(bed.names) - set(holders)))
    restart(bed, other)
    require(
        eventually(lambda: bed.nodes()[other]["pid"] == bed.processes[other].pid, 20),
        "the node to join again",
    )
    cluster.give_up()
    source.send(tokens[4 * over :])
    source.close()
    consumer, right = cluster.read("out"), tokens.reshape(-1, over, LANES).sum(1, dtype=np.int64)
    right[0] = 0
    np.testing.assert_array_equal(consumer.all(), right)
    assert consumer.withheld == [range(1)] and consumer.through_state_from is None


def test_the_reference_gives_the_recording_of_a_replacement_only_as_that_guest(bed):
    def run(line):
        return bed.run(*line.replace("@", f"{bed.folder}/").split())

    cluster, tokens, at = start(bed, 4), counting(60), 11 * FRAME
    gain = program(bed, 'kind = "gain"\noverflow = "wrap"')
    cluster.submit(gain, tune=False)
    cluster.replace(gain, "scan", at=at)
    reader = Reader(cluster)
    cluster.feed("x", tokens, close=True)
    require(eventually(lambda: reader.tokens == at, 20), "the first program's output")
    lose(bed, "n0", "n1")
    cluster.give_up()
    require(
        run("read scan.out --to @recorded.npy").returncode == run("tables --save @history").returncode == 0,
        "files",
    )
    np.save(bed.folder / "input.npy", tokens[at:])
    recorded = np.load(bed.folder / "recorded.npy")
    require(not recorded.all(), "withheld tokens")

    replay = "reference @program.toml --losses @recorded.npy --input x=@input.npy --output out=@again.npy"
    assert "--guest" in run(replay).stderr and not (bed.folder / "again.npy").exists()
    assert run(f"{replay} --history @history --guest scan").returncode == 0
    np.testing.assert_array_equal(np.load(bed.folder / "again.npy"), recorded)
