"""Both copies of some input are lost. The cluster says so, and the same run can go on without it."""

import tomllib

import numpy as np
import pytest
from array_site import CHANNELS, INTEGRATE, Site
from array_site import noise as voltages
from durability_kit import await_all_clear, await_state, kill, restart, start
from testbed import Call, Reader, eventually, noise, require

import retune

FRAME, LANES = 1024, 4
TOKENS = noise(60 * FRAME, LANES)
FED = 40 * FRAME


def of_run(bed, name):
    return bed.cluster.status()["run"][name]


def lose(bed, *names, is_replaced):
    await_all_clear(bed)
    kill(bed, *names, wipe=True)
    await_state(bed, "down", *names)
    if is_replaced:
        restart(bed, *names)
        await_state(bed, "up", *names)


def await_missing(bed):
    assert eventually(lambda: of_run(bed, "missing"), 20), "status does not say that input is missing"
    return of_run(bed, "missing")


def words(done):
    return " ".join(word for word in done.stderr.split() if word not in "│|")


def dump(bed, first, end):
    return bed.run("dump", "--from", str(first), "--to", str(end), "-o", bed.folder / "dump.npy", "--force")


@pytest.mark.parametrize("is_replaced", [False, True], ids=["down", "replaced"])
def test_status_and_dump_tell_of_it_and_one_command_lets_the_run_go_on(bed, is_replaced):
    cluster = start(bed, 4)
    cluster.submit(bed.copying(frame=FRAME, lanes=LANES), tune=False)
    with pytest.raises(retune.ClusterError, match="no input that an output needs is missing"):
        cluster.give_up()
    cluster.feed("x", TOKENS[:FED])
    lose(bed, "n0", "n1", is_replaced=is_replaced)

    missing = await_missing(bed)
    [part] = missing["input"]
    assert (sorted(missing["nodes"]), part["range"], missing["holds_up_output"]) == (
        ["n0", "n1"],
        [0, LANES],
        True,
    )
    assert all(it in bed.run("status").stdout for it in ["lost with n", "`x` 0..4 in", "retune give-up"])
    assert "no node in service has `x` 0..4" in words(dump(bed, 0, FED))

    consumer = cluster.read("out")
    reading = Call(consumer.all)
    assert not reading.ends_within(1) and not of_run(bed, "losses")
    assert "given up: `x` 0..4" in bed.run("give-up").stdout
    assert of_run(bed, "losses")[0]["input"] == [part] and not of_run(bed, "missing")
    with cluster.source("x") as source:
        assert source.position == FED
        source.send(TOKENS[FED:])
        source.close()

    assert reading.ends_within(30)
    expected = TOKENS.copy()
    for first, end in part["tokens"]:
        expected[first:end] = 0
    np.testing.assert_array_equal(reading.result(), expected)
    assert [it for tokens in consumer.withheld for it in tokens] == [
        it for pair in part["tokens"] for it in range(*pair)
    ]


def test_a_dump_of_what_was_given_up_is_refused_and_one_beside_it_is_exact(bed):
    cluster = start(bed, 4)
    cluster.submit(bed.copying(frame=FRAME, lanes=LANES), give_up_after=0)
    cluster.feed("x", TOKENS[:FED])
    lose(bed, "n0", "n1", is_replaced=False)
    assert eventually(lambda: of_run(bed, "losses"), 20)
    stretches = of_run(bed, "losses")[0]["input"][0]["tokens"]
    first, end = stretches[0]
    assert f"tokens {first}..{end} of this input were lost" in words(dump(bed, 0, FED))
    assert not (bed.folder / "dump.npy").exists()
    start_of_rest = end if first == 0 else first - FRAME
    assert dump(bed, start_of_rest, start_of_rest + FRAME).returncode == 0
    np.testing.assert_array_equal(np.load(bed.folder / "dump.npy"), TOKENS[start_of_rest:][:FRAME])


def test_input_that_is_kept_only_for_dumps_stops_nothing(bed):
    cluster = start(bed, 4)
    cluster.submit(bed.copying(frame=FRAME, lanes=LANES), keep=600)
    reader = Reader(cluster, expected=TOKENS)
    cluster.feed("x", TOKENS[:FED])
    require(eventually(lambda: of_run(bed, "floor") == FED, 20), "the output to be confirmed")
    lose(bed, "n0", "n1", is_replaced=True)
    assert not await_missing(bed)["holds_up_output"] and "kept only for dumps" in bed.run("status").stdout
    cluster.feed("x", TOKENS[FED:], close=True)
    bed.assert_gets(reader, len(TOKENS), 20)
    assert not of_run(bed, "losses")


def test_a_source_restores_the_frame_that_it_still_has(bed):
    cluster = start(bed, 4)
    cluster.submit(bed.copying(frame=FRAME, lanes=LANES), give_up_after=3)
    source = cluster.source("x")
    source.send(TOKENS[:100])
    source.flush()
    lose(bed, *bed.holders(), is_replaced=False)
    assert dump(bed, 0, 100).returncode == 0 and not of_run(bed, "losses")
    np.testing.assert_array_equal(np.load(bed.folder / "dump.npy"), TOKENS[:100])


def test_state_goes_on_over_zeros_and_the_reference_gives_the_recording(bed):
    start(bed, 5)
    site, samples = Site(bed.folder, "cluster.toml"), voltages(120 * CHANNELS * INTEGRATE)
    site.submit_to_running(
        "search", "--give-up-after 0 --subscription default=peaks", frame=CHANNELS * INTEGRATE
    )
    bed.cluster.feed("antennas", samples[: len(samples) // 2])
    lose(bed, "n0", "n1", is_replaced=False)
    assert eventually(lambda: of_run(bed, "losses"), 20)
    bed.cluster.feed("antennas", samples[len(samples) // 2 :], close=True)
    late = bed.cluster.read("peaks", subscription="late", start=70)
    with pytest.warns(UserWarning, match="from 70 on come from state that has taken in zeros"):
        late.all()
    told = site.retune("read peaks --to peaks.npy")
    assert "withheld tokens" in told and "come from state that has taken in zeros" in told

    recorded = tomllib.loads((bed.folder / ".peaks.npy.retune").read_text())["lost"]
    [[first, end]] = recorded["withheld"]
    assert end == recorded["through_state_from"] <= 62
    peaks, real = site.load("peaks.npy"), site.reference(output="peaks", antennas=samples)
    assert peaks[:first].tobytes() == real[:first].tobytes() and peaks[end:].tobytes() != real[end:].tobytes()
    assert peaks.tobytes() == site.reference("--losses peaks.npy", output="peaks", antennas=samples).tobytes()
