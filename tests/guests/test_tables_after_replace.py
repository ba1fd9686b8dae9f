"""After a replacement, updates and histories are of the program that runs."""

import numpy as np
import pytest
from array_site import ANTENNAS, CHANNELS, noise

FRAME = 1024
AT = 1001 * FRAME


def gains(site, name, value):
    site.save(f"{name}.npy", np.full((ANTENNAS, CHANNELS), value, np.complex64))
    return f"gains={name}.npy"


def test_an_update_beyond_the_end_of_its_program_is_refused(site):
    site.submit("kestrel", nodes=2, frame=FRAME)
    site.retune(f"replace {site.program} --name scan2 --at {AT}")
    assert "`scan2.gains`" in site.refusal(f"set {gains(site, 'a', 2)} --at {AT}")
    site.retune(f"set gains=a.npy --at {AT - CHANNELS}")


@pytest.mark.parametrize("command", ["reference", "run"])
def test_a_history_replays_a_replacement_with_its_own_tables_and_the_runs_clock(site, command):
    delays = np.zeros((ANTENNAS, 13))
    delays[:, 8] = np.linspace(0, 1e-5, ANTENNAS)
    site.save("delays.npy", delays)
    site.submit("tracking", nodes=2, frame=FRAME, max_delay=8, delays="delays.npy")
    scan = f"{site.program} -D {gains(site, 'a', 0.5)}"
    site.retune(f"replace {scan} --name scan2 --at {AT}")
    site.retune(f"set scan2.{gains(site, 'b', 2)} --at {AT - 5}")
    site.retune(f"set scan2.{gains(site, 'c', 1j)} --at {AT + 3 * FRAME + 7}")
    site.save("all.npy", samples := noise(AT + 8 * FRAME))
    site.save("scan.npy", samples[AT:])
    readers = [site.start(f"read {name} --to {name}.npy") for name in ("beams", "scan2.beams")]
    site.retune("feed antennas --from all.npy --close")
    for reader in readers:
        site.finish(reader)
    site.retune("tables --save history")

    replay = f"{command} {scan} --history history --input antennas=scan.npy --output beams=again.npy"
    assert "--guest scan2" in site.refusal(replay)
    site.retune(f"{replay} --guest scan2")
    assert site.load("again.npy").tobytes() == site.load("scan2.beams.npy").tobytes()
    assert "--guest scan2" in site.refusal(replay.replace("=a.npy", "=./a.npy"))


def test_a_replay_gives_a_guest_the_rate_that_it_had_from_the_run(site):
    site.up("--nodes 2 --cores 1 --memory 512MiB --disk 256MiB")
    (site.folder / "p.toml").write_text(
        'frame = 64\nparameters.sample_rate = 1000.0\ninputs.x = "f32[lane=4]"\ntables.gains = 1.0\n'
        'stages.gain.from = "x"\nstages.scale = { from = "gain", by = "1 / sample_rate" }\noutputs.y = "scale"\n'
    )
    site.retune("submit p.toml -D sample_rate=4000.0")
    site.retune("replace p.toml --name next --at 0")
    site.save("x.npy", np.ones((640, 4), np.float32))
    site.retune("feed x --from x.npy --close")
    site.retune("read next.y --to y.npy")
    site.retune("tables --save history")
    site.retune("reference p.toml --history history --guest next --input x=x.npy --output y=again.npy")
    assert site.load("again.npy").tobytes() == site.load("y.npy").tobytes()
