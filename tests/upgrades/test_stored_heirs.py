"""A run that c374c22e stored has the same main programs, and keeps the same input. `stored_heirs.py` made the archives."""

import json

import numpy as np
import pytest
from array_site import wait_for
from stored_heirs import CASES, LENGTH, kept_from, megahertz, read_all, seen
from test_stored_data import restore

KEPT_FROM = dict(a_monitor_stands_in=2000, a_side_guest_keeps_input=8192)


@pytest.mark.parametrize("case", CASES)
def test_the_main_programs_and_the_kept_input_are_as_they_were(site, case):
    restore(site, f"heirs/c374c22e-{case}.tar.xz")
    before, kept = json.loads((site.folder / "seen.json").read_text()), KEPT_FROM.get(case)
    assert before["kept_from"] == kept and (None in before["megahertz"]) == (case == "scans_are_forgotten")
    # The second leader reads what the first has written.
    for _ in range(2):
        site.retune("down --dir cluster")
        site.up()
        wait_for("the input to be known", lambda: site.mark("ingested") == LENGTH)
        assert seen(site) == before
    if kept:
        site.retune(f"add sound.toml --name later -D frequency=950e6 --at {kept} --force")
        assert megahertz(site, LENGTH - 1) == (950 if case == "a_monitor_stands_in" else 800)
    site.save("third.npy", np.full((512, 1, 2), 2, np.int8))
    site.retune("feed x --from third.npy")
    read_all(site)
    wait_for("the floor to pass all input", lambda: site.mark("floor") == LENGTH + 512)
    assert kept_from(site) is None
