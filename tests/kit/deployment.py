"""A cluster with credentials, driven from outside through the command line and HTTP."""

import json
import os
import re
import shutil
import subprocess
import time
import tomllib
from pathlib import Path

import numpy as np
import requests

ROOT = Path(__file__).parents[2]
RETUNE = os.environ["RETUNE"]
SMALL = {"antennas": 16, "channels": 64, "taps": 4, "beams": 8, "integrate": 16}
DEFINES = [f"-D{name}={value}" for name, value in SMALL.items()]
# Only so that a test that hangs fails.
PATIENCE = 120


def wait_for(what, look):
    deadline = time.monotonic() + PATIENCE
    while not (seen := look()):
        assert time.monotonic() < deadline, f"gave up waiting for {what}"
        time.sleep(0.1)
    return seen


class Deployment:
    def __init__(self, folder):
        self.folder, self.children = folder, []
        self.environment = os.environ | {
            "RETUNE_CLUSTER": "cluster/cluster.toml",
            "RETUNE_LOG_FORMAT": "json",
        }
        self.has_credentials = False

    def up(self, *flags):
        printed = self.run(
            "up", "--dir", "cluster", "--cores", 1, "--memory", "512MiB", "--disk", "512MiB", *flags
        )
        self.urls = re.findall(r"https?://\S+/", printed)
        return self

    def up_with_credentials(self, *flags):
        self.up(*flags).run("down", "--dir", "cluster")
        old = tomllib.loads((self.folder / "cluster/cluster.toml").read_text())
        for keys in ["keys", "foreign"]:
            self.run("init", "--dir", keys, "--controllers", ",".join(old["controllers"]))
        # The control store files its records under the name. With another, the nodes would rightly refuse it.
        for file in self.folder.glob("keys/*.toml"):
            file.write_text(re.sub(r'(?m)^name = ".*"$', f'name = "{old["name"]}"', file.read_text()))
        shutil.copy(self.folder / "keys/cluster.toml", self.folder / "cluster")
        self.has_credentials = True
        return self.up()

    def close(self):
        for child in self.children:
            child.kill()
            child.wait()
        subprocess.run([RETUNE, "down", "--dir", self.folder / "cluster"], capture_output=True)
        # pytest keeps its folders, and nodes reserve much of their disk.
        for blocks in self.folder.glob("cluster/node*/blocks"):
            blocks.unlink()
        for log in self.folder.glob("cluster/logs/*.log"):
            assert "panicked" not in log.read_text(), log.read_text()

    def spawn(self, *words, **options):
        options = {"cwd": self.folder, "env": self.environment} | options
        self.children.append(subprocess.Popen([str(word) for word in words], **options))
        return self.children[-1]

    def start(self, *words, **options):
        return self.spawn(RETUNE, *words, **options)

    def run(self, *words):
        child = self.start(*words, stdout=subprocess.PIPE, text=True)
        printed = child.communicate(timeout=PATIENCE)[0]
        assert child.returncode == 0, f"retune {words} failed"
        return printed

    def status(self):
        return json.loads(self.run("status", "--json"))

    def pid(self, name):
        return next(node["pid"] for node in self.status()["nodes"] if node["name"] == name)

    def token(self, right, keys="keys"):
        return (self.folder / keys / f"{right}.token").read_text().strip()

    def http(self, method, path, right="control", url=None, **options):
        with requests.Session() as session:
            session.trust_env = False
            if self.has_credentials:
                session.verify = str(self.folder / "keys/authority.pem")
                session.headers["Authorization"] = right and f"Bearer {self.token(right)}"
            return session.request(method, (url or self.urls[0]) + path, timeout=PATIENCE, **options)

    def api(self, method, path, **options):
        response = self.http(method, f"api/{path}", **options)
        assert response.ok, response.text
        return response.json()

    def flow(self, samples=None):
        """Runs the search chain on the sky for ever, or on that many samples of noise."""
        self.run("submit", ROOT / "programs/search.toml", *DEFINES)
        if samples:
            self.write_input(samples)
        what = ["--from", "in.npy", "--close"] if samples else ["--sky", 1]
        self.source = self.start("feed", "antennas", "--rate", "4MB/s", *what)
        self.readers = [self.start("read", name, "--to", f"{name}.npy") for name in ["beams", "peaks"]]

    def await_output(self):
        wait_for("output", lambda: all(it["confirmed"] for it in self.status()["run"]["subscriptions"]))

    def write_input(self, samples):
        np.save(self.folder / "in.npy", np.random.default_rng(1).integers(-50, 50, (samples, 16, 2), np.int8))

    def reference(self, program, *defines):
        files = ["--input", "antennas=in.npy", "--output", "beams=true.npy"]
        self.run("reference", ROOT / "programs" / program, *DEFINES, *defines, *files)
        return np.load(self.folder / "true.npy")
