"""A subscriber that stays away: what it costs the others, with and without `--best-effort`."""

import re
import signal
import subprocess

import numpy as np
from array_site import BEAMS, CHANNELS, PATIENCE, RETUNE, noise, wait_for

SAMPLES = 12_000_000
"""192 MB, which is several times what the disks hold."""


def test_a_guest_holds_nothing_back_and_is_told_what_it_missed(site):
    site.submit("kestrel", disk="24MiB")
    sent = noise(SAMPLES)
    site.save("first.npy", sent[:100_000])
    site.save("rest.npy", sent[100_000:])
    line = "-c cluster/cluster.toml read beams --to - --subscription guest --best-effort"
    with open(site.folder / "guest.raw", "wb") as raw:
        guest = subprocess.Popen(
            [RETUNE, *line.split()], cwd=site.folder, stdout=raw, stderr=subprocess.PIPE, text=True
        )
    site.children.append(guest)
    wait_for("the guest", lambda: any(it["best_effort"] for it in site.mark("subscriptions")))
    reader = site.start("read beams --to beams.npy")
    site.retune("feed antennas --from first.npy")
    wait_for("the guest to read", lambda: (site.folder / "guest.raw").stat().st_size > 0)
    assert site.mark("limit") < SAMPLES / 2

    guest.send_signal(signal.SIGSTOP)
    feed = site.start("feed antennas --from rest.npy --close")
    wait_for("the floor to pass the guest", lambda: site.mark("floor") > SAMPLES / 2)
    guest.send_signal(signal.SIGCONT)
    site.finish(feed), site.finish(reader)
    _, notes = guest.communicate(timeout=PATIENCE)

    beams = site.load("beams.npy")
    assert guest.returncode == 0 and beams.tobytes() == site.reference(antennas=sent).tobytes()
    missed = [range(int(a), int(b)) for a, b in re.findall(r"missed tokens (\d+)\.\.(\d+) of `beams`", notes)]
    got = np.fromfile(site.folder / "guest.raw", np.float32).reshape(-1, BEAMS, CHANNELS)
    assert missed and got.tobytes() == np.delete(beams, np.concatenate(missed), axis=0).tobytes()
    assert "to a pipe" in site.refusal("read beams --to gaps.npy --subscription guest --best-effort")
    assert "has ended" in site.refusal(f"submit {site.program}")
    site.retune("stop")


def test_a_blocked_feed_names_the_subscription_that_it_waits_for(site):
    site.submit("search", "--subscription images=beams --subscription alerts=peaks", disk="24MiB")
    assert [(it["name"], it["output"]) for it in site.mark("subscriptions")] == [
        ("images", "beams"),
        ("alerts", "peaks"),
    ]
    images = site.start("read beams --to beams.npy --subscription images")
    feed = site.start(f"feed antennas --sky 1 --until {2 * SAMPLES} --close")
    assert any("`alerts` to confirm `peaks`" in line for line in feed.stderr)
    assert site.mark("held_bytes") > 0
    site.retune("read peaks --to peaks.npy --subscription alerts")
    site.finish(feed), site.finish(images)
    assert all(file.stat().st_mode & 0o077 == 0 for file in site.folder.glob("cluster/node*/blocks"))


def test_a_transposed_array_is_not_told_to_be_reshaped(site):
    site.submit("kestrel", nodes=2)
    site.save("turned.npy", np.ascontiguousarray(noise(1000).transpose(1, 0, 2)))
    assert "np.transpose" in site.refusal("feed antennas --from turned.npy")
