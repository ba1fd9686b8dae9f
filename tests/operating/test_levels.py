"""Each feed's power and clipping reach the status and the metrics."""

import subprocess

import pytest
from level_kit import AMPLITUDES, four_antennas


def test_feeds_are_measured_by_their_gateways_and_judged_against_the_whole_array(site):
    site.up("--nodes", 2)

    def levels():
        found = [it for gateway in site.status()["run"]["gateways"] for it in gateway["levels"]]
        return len(found) == 6 and {(it["antenna"], it["pol"]): it for it in found}

    def shown(text, *parts):
        return all(it in text for it in parts) and text

    with four_antennas(site) as while_sending:
        feeds = while_sending("the levels", levels)
        lines = (
            "1 of the 4 feeds of antennas 0..3 clip: antenna 1 pol 1 at 0.0 dBFS, 100.0% clipped",
            "1 of the 2 feeds of antennas 3..4 are weak: antenna 3 pol 0 at -36.1 dBFS",
            "-36.1..-16.1",
        )
        while_sending("the status", lambda: shown(site.run("status"), *lines))
        text = while_sending(
            "the metrics",
            lambda: shown(
                site.http("GET", "metrics").text, 'antenna="1",', 'antenna="3",', "retune_feed_weak{"
            ),
        )

    assert {feed: it["fault"] for feed, it in feeds.items() if it["fault"]} == {
        (1, 1): "clipping",
        (3, 0): "weak",
    }
    for feed, it in feeds.items():
        assert it["power"] == pytest.approx((AMPLITUDES[feed] / 127) ** 2, rel=1e-3)
        assert it["clipped"] == (feed == (1, 1))
    subprocess.run(["promtool", "check", "metrics"], input=text.encode(), check=True)
    for name, antenna in ("clipping", 1), ("clipped_ratio", 1), ("power_ratio", 1), ("weak", 3):
        (line,) = (
            it for it in text.splitlines() if it.startswith(f"retune_feed_{name}{{") and it.endswith(" 1")
        )
        assert f'antenna="{antenna}"' in line
    assert "retune_gateway_report_age_seconds{" in text
