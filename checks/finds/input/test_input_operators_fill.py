"""A digitiser is out, and the operator has filled its slice. Then the controller is restarted."""

import time

import pytest
from testbed import Call, Reader, eventually, noise, require

FRAME, LANES, RATE = 256, 4, 20
SAMPLES = noise(FRAME * RATE * 200, LANES)


@pytest.mark.parametrize(
    "fault",
    ["none", pytest.param("controller", marks=pytest.mark.open_bug("C712", shows="the fill was ended"))],
)
@pytest.mark.parametrize("how", ["raises", "blocks"])
def test_an_operators_fill_outlives_a_restart_of_the_controller(bed, how, fault):
    cluster = bed.start(3)
    cluster.submit(bed.copying(FRAME, LANES), tune=False)
    reader, began, out = Reader(cluster), time.monotonic(), []

    def samples(part, position):
        if out and part["lane"].start == 0:
            if how == "raises":
                raise OSError("the cable is out")
            bed.closing.wait()
        time.sleep(max(0, began + (position // FRAME + 1) / RATE - time.monotonic()))
        return SAMPLES[position:][:FRAME, part["lane"]]

    firsts = [[range(1), range(1, 2)], [range(2, 3)], [range(3, 4)]]
    for n, first in enumerate(firsts):
        Call(cluster.supply, "x", samples, first=[{"lane": it} for it in first], host=f"h{n}")
    require(eventually(lambda: reader.tokens > 0, 30), "output")
    out.append(1)
    time.sleep(1)

    def flows(seconds):
        time.sleep(3)
        before = reader.tokens
        return eventually(lambda: reader.tokens > before + 10 * FRAME, seconds)

    for _ in range(1, 5):
        cluster.fill("x", range(1))
        if flows(2) and flows(2):
            break
    else:
        require(False, "a fill that stays")
    if fault == "controller":
        old = bed.processes["controller"]
        old.kill()
        old.wait()
        bed.spawn("controller", old.args)
    time.sleep(8)
    goes_on = flows(25)
    assert goes_on, "the fill was ended for a supplier with no samples, and output has stopped"
