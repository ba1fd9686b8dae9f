"""The dashboard, in Chromium. Each test leaves a screenshot in its folder."""

import json
import os
import shutil
import signal
import socket
import subprocess

import pytest
from cleaned_search import write_cleaned_search
from deployment import DEFINES, PATIENCE, ROOT, wait_for
from edge_tools import heap
from level_kit import four_antennas
from playwright.sync_api import expect, sync_playwright

expect.set_options(timeout=PATIENCE * 1000)
LIT_PIXELS = """() => {
  const canvas = document.querySelector("canvas");
  return new Set(new Uint32Array(canvas.getContext("2d").getImageData(0, 0, canvas.width, canvas.height).data.buffer)).size;
}"""


@pytest.fixture
def visit(site):
    """Opens the dashboard with a token. No page may break, or ask anything of another site."""
    with sync_playwright() as playwright:
        browser = playwright.chromium.launch(
            executable_path=shutil.which("chromium"), args=["--no-proxy-server"]
        )
        faults = []

        def visit(right):
            login = {"username": "", "password": site.token(right)} if right else None
            size = {"width": 1440, "height": 1000}
            page = browser.new_page(http_credentials=login, ignore_https_errors=True, viewport=size)
            page.on("pageerror", lambda error: faults.append(error))
            page.on(
                "request", lambda request: request.url.startswith(site.urls[0]) or faults.append(request.url)
            )
            page.on(
                "console", lambda message: "Content Security" in message.text and faults.append(message.text)
            )
            page.on("dialog", lambda dialog: dialog.accept())
            page.goto(site.urls[0])
            return page

        yield visit
        assert not faults


def test_privileged_it_follows_a_run_through_a_switch_and_a_crash(site, visit):
    site.up_with_credentials("--nodes", 5)
    watcher, operator = visit("watch"), visit("control")
    expect(watcher.locator("#state")).to_have_text("idle")
    site.flow()
    expect(watcher.locator("#rate b")).to_contain_text("MB/s")
    expect(watcher.locator("#graph .stage")).to_have_count(6)
    expect(watcher.locator("#stages ul")).to_contain_text("beamform")
    watcher.get_by_label("beam").fill("5")
    with watcher.expect_request(lambda request: "waterfall?beam=5" in request.url):
        watcher.get_by_label("beam").press("Enter")
    wait_for("a waterfall", lambda: watcher.evaluate(LIT_PIXELS) > 50)
    expect(watcher.locator("#scale")).to_contain_text("MHz")
    expect(watcher.locator("#caption")).to_contain_text("ms to a column")

    watcher.locator("#map [value=node1]").click()
    expect(watcher.locator("#node")).to_contain_text("node1 on")
    expect(watcher.locator(".order:visible")).to_have_count(0)
    assert watcher.evaluate("fetch('api/stop', {method: 'POST'}).then(response => response.status)") == 403
    operator.get_by_text("Pause tuner").click()
    expect(watcher.locator("#facts")).to_contain_text("tuner paused")
    operator.locator("#map [value=node1]").click()
    operator.get_by_role("button", name="Drain", exact=True).click()
    expect(watcher.locator("#troubles")).to_contain_text("drainednode1")

    epoch = site.api("POST", "switch", json={"layout": "unfused"})["epoch"]
    expect(watcher.locator("#graph .piece")).to_have_count(6)
    expect(watcher.locator("#decisions")).to_contain_text(f"epoch {epoch}")
    os.kill(site.pid("node2"), signal.SIGKILL)
    expect(watcher.locator("#troubles")).to_contain_text("downnode2")
    expect(watcher.locator("#waiting.warn")).to_contain_text("1 node down: node2")
    site.readers[0].kill()
    expect(watcher.locator("#waiting")).to_contain_text("Waiting for a consumer to connect")
    watcher.screenshot(path=site.folder / "dashboard.png", full_page=True)

    os.kill(site.status()["controller_pid"], signal.SIGKILL)
    expect(watcher.locator("#state")).to_have_text("out of touch")
    site.up()
    expect(watcher.locator("#state")).to_have_text("running")


def test_privileged_a_thousand_nodes_fit_on_the_screen_and_the_slow_are_named(site, visit):
    site.up("--nodes", 3).flow()
    site.await_output()
    status = site.status()
    well = status["nodes"][0] | {"speed": 1.0, "blame": None, "share": 0.001, "state": "up"}
    nodes = status["nodes"] = [
        well | {"name": f"n{index}", "host": f"rack{index // 40}"} for index in range(1000)
    ]
    for node in nodes[400:440]:
        node["blame"] = "link"
    for index in range(13, 1000, 93):
        nodes[index] |= {"blame": "processor", "speed": 0.3 + index / 4000}
    nodes[77]["blame"], nodes[700]["state"], nodes[999]["name"] = (
        "disk",
        "down",
        "<img src=//elsewhere.example>",
    )

    page = visit(None)
    page.route("**/api/status", lambda route: route.fulfill(json=status))
    expect(page.locator("#map button")).to_have_count(1000)
    for words in ["downn700", "slow diskn77", "slow linkn400", "and 34 more", "slow processorn13 at 0.30×"]:
        expect(page.locator("#troubles")).to_contain_text(words)
    assert page.locator("#map").bounding_box()["height"] < 300
    assert page.locator("#map [value=n77]").bounding_box()["width"] >= 10
    page.locator("#nodes").screenshot(path=site.folder / "thousand-nodes.png")
    page.locator("#map button[value^='<']").click()
    expect(page.locator("#node")).to_contain_text("<img src")


def test_privileged_it_lists_the_candidates_of_a_burst_search(site, visit):
    site.up_with_credentials("--nodes", 2)
    site.run("submit", ROOT / "programs/frb.toml", *DEFINES, "-Dtrials=100")
    page = visit("watch")
    expect(page.locator("#candidates small")).to_contain_text("in scores")
    site.start("trigger")
    burst = "--burst=at=1000000,dm=1,direction=0.25,amplitude=1.5"
    site.start("feed", "antennas", "--sky=1", burst, "--rate=16MB/s")
    expect(page.locator("#candidates tbody td:nth-child(2)")).to_have_text("5")
    expect(page.locator("#candidates tbody td:nth-child(3)")).to_have_text("1.0")
    page.screenshot(path=site.folder / "candidates.png", full_page=True)


def test_privileged_it_follows_a_search_with_a_written_stage(site, visit):
    site.up_with_credentials("--nodes", 2)
    site.run("submit", write_cleaned_search(site.folder))
    page = visit("watch")
    expect(page.locator("#candidates small")).to_contain_text("in scores")


def test_privileged_an_antenna_whose_samples_do_not_arrive_is_named(site, visit):
    site.up_with_credentials("--nodes", 2)
    (site.folder / "live.toml").write_text("""
        frame = 64
        inputs = { antennas = "ci8[antenna=4]", arrived = { token = "u8[antenna=4]", every = 64 } }
        stages = { copy = { from = "antennas" }, mean = { from = "arrived", over = 1 } }
        outputs = { samples = "copy", real = "mean" }
    """)
    site.run("submit", "live.toml")
    gateway = site.start("gateway", "antennas", "--layout=plain", "--listen", "127.0.0.1:0", "--wait", 2, "--trust-clocks", stdout=subprocess.PIPE)
    port, page = int(json.loads(gateway.stdout.readline())["listening"].split(":")[1]), visit("watch")
    numbers = iter(range(10**6))
    with socket.socket(type=socket.SOCK_DGRAM) as sender:

        def while_sending(what, look):
            def send_and_look():
                number = next(numbers)
                for antenna in (0, 1, 3):
                    packet = heap(number + 1, {0x1600: 64 * number, 0x3101: antenna}, bytes(128))
                    sender.sendto(packet, ("127.0.0.1", port))
                return look()

            wait_for(what, send_and_look)

        def shares():
            lines = site.http("GET", "metrics").text.splitlines()
            return [float(it.split()[-1]) for it in lines if it.startswith("retune_antenna_arrived_ratio")]

        while_sending("the metric", lambda: shares() == [1, 1, 0, 1])
        while_sending("the status", lambda: "0% of antenna 2 arrive" in site.run("status"))
        while_sending("the warning", lambda: "antenna 2: 0%" in page.locator("#waiting").inner_text())
        while_sending("the squares", lambda: page.locator("#gateways i.good").count() == 3)
        page.screenshot(path=site.folder / "gateways.png", full_page=True)


def test_privileged_a_feed_that_clips_or_is_weak_is_named(site, visit):
    site.up("--nodes", 2)
    page = visit(None)
    with four_antennas(site) as while_sending:
        while_sending("the rims", lambda: page.locator("#gateways i.faulty").count() == 2)
        while_sending("a warning", lambda: "Clipping: antenna 1 pol 1" in page.locator("#waiting").inner_text())
        while_sending("a warning", lambda: "Weak: antenna 3 pol 0 at -36.1 dBFS" in page.locator("#waiting").inner_text())
        page.screenshot(path=site.folder / "levels.png", full_page=True)


def test_privileged_input_below_its_declared_rate_is_not_on_time_and_captions_are_whole(site, visit):
    site.up("--nodes", 3).flow()
    site.await_output()
    status, moment = site.status() | {"waiting_for": [], "nodes": []}, site.api("GET", "history")[-1]
    status["run"]["backlog_bytes"] = status["run"]["held_bytes"] = 888_800_000
    declared = 39.0625e6 * site.api("GET", "program")["streams"][0]["bytes_per_position"]
    page = visit(None)
    page.set_viewport_size({"width": 1400, "height": 1000})
    page.route("**/api/status", lambda route: route.fulfill(json=status))
    page.route("**/api/history", lambda route: route.fulfill(json=[moment]))

    moment["ingest_rate"] = declared / 20
    expect(page.locator("#waiting:not(.good)")).to_contain_text("at 5% of its declared rate")
    moment["ingest_rate"] = declared
    expect(page.locator("#waiting.good")).to_contain_text("On time")

    assert page.locator("#backlog").evaluate("figure => figure.scrollWidth <= figure.clientWidth")
    page.screenshot(path=site.folder / "captions.png")
