"""Real samples that are all zeros, whose gateway is killed before it has sent their flags."""

import numpy as np
from gateway_kit import Array, Plain, audit, await_flags, spead, start, to


class Pairs(Plain):
    """Each heap has two antennas."""

    options, lanes = ("--heap-antennas=2",), (0, 2)

    def packets(self, position, lane):
        payload = self.sky(position, position + self.heap)[:, lane : lane + 2].tobytes()
        return [spead(position // self.heap + 1, {0x1600: position, 0x3101: lane}, payload)]


def restarts(bed, value, folders=("gateway",) * 6, layout=Plain, kills_leader=False):
    """Antenna 1 sends only `value`. It sends between the others, so it has arrived wherever they all have."""
    telescope = layout(rate=1_024_000, frame=4096, heap=4096).submit(bed)
    telescope.loop[:, 1] = value
    array = Array(bed, telescope, to(gateway := start(bed, "gateway", telescope)))
    for name in folders:
        await_flags(bed, telescope, array.sent + telescope.rate // 2)
        gateway.process.kill()
        if kills_leader:
            controller = bed.processes["controller"]
            controller.kill()
            controller.wait()
            bed.spawn("controller", controller.args)
        gateway.process.wait()
        array.send_to()
        array.send_to(gateway := start(bed, name, telescope))
    await_flags(bed, telescope, array.sent)
    array.send_to()
    flags, is_wrong = audit(bed, telescope)
    assert not is_wrong.any()
    unflagged = np.flatnonzero(flags[:, [0, 2, 3]].all(axis=1) & (flags[:, 1] == 0))
    assert not len(unflagged), f"{len(unflagged)} stretches of antenna 1 arrived, but are flagged as missing"


def test_real_zeros_keep_their_flags_when_a_lone_gateway_is_killed(bed):
    restarts(bed, 0)


def test_real_zeros_keep_their_flags_when_the_successor_has_another_folder(bed):
    restarts(bed, 0, [f"gateway{number}" for number in range(6)])


def test_real_zeros_keep_their_flags_in_heaps_that_have_a_live_antenna_too(bed):
    restarts(bed, 0, ["gateway"] * 4, Pairs)


def test_real_zeros_keep_their_flags_when_a_lone_gateway_is_killed_with_the_leader(bed):
    restarts(bed, 0, [f"gateway{number}" for number in range(1, 7)], kills_leader=True)


def test_control_other_samples_keep_their_flags_when_a_lone_gateway_is_killed_with_the_leader(bed):
    restarts(bed, 1, [f"gateway{number}" for number in range(1, 7)], kills_leader=True)
