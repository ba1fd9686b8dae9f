"""A small array with a cluster of real processes, driven through the `retune` command alone."""

import json
import os
import signal
import subprocess
import time
from pathlib import Path

import numpy as np

ROOT = Path(__file__).parents[2]
RETUNE = Path(os.environ.get("RETUNE", ROOT / "target/debug/retune")).absolute()
ANTENNAS, CHANNELS, TAPS, BEAMS, INTEGRATE = 8, 64, 4, 8, 16
SMALL = dict(antennas=ANTENNAS, channels=CHANNELS, taps=TAPS, beams=BEAMS, integrate=INTEGRATE)
PATIENCE = 120
"""Only so that a test that hangs fails."""


def noise(samples, seed=0):
    """No value is zero, so that samples are never mistaken for what stands in for lost ones."""
    values = np.random.default_rng(seed).integers(-20, 20, (samples, ANTENNAS, 2), np.int8)
    return values + (values >= 0)


def wait_for(what, holds):
    deadline = time.monotonic() + PATIENCE
    while not holds():
        assert time.monotonic() < deadline, f"gave up waiting for {what}"
        time.sleep(0.02)


class Site:
    def __init__(self, folder, cluster_file="cluster/cluster.toml"):
        self.folder, self.cluster_file, self.children, self.program = folder, cluster_file, [], ""

    def up(self, options=""):
        self.retune(f"up --dir cluster {options}")

    def submit(self, program, options="", nodes=4, disk="512MiB", frame=None, **defines):
        self.up(f"--nodes {nodes} --cores 1 --memory 512MiB --disk {disk}")
        self.submit_to_running(program, options, frame, **defines)

    def submit_to_running(self, program, options="", frame=None, **defines):
        settings = "".join(f" -D {name}={value}" for name, value in (SMALL | defines).items())
        text = (ROOT / f"programs/{program}.toml").read_text()
        (self.folder / "program.toml").write_text(f"frame = {frame}\n{text}" if frame else text)
        self.program = f"program.toml{settings}"
        self.retune(f"submit {self.program} {options}")

    def start(self, line):
        words = [RETUNE, "-c", self.cluster_file, *line.split()]
        pipes = dict(stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
        self.children.append(subprocess.Popen(words, cwd=self.folder, **pipes))
        return self.children[-1]

    def finish(self, child):
        """Demands success, and returns all that it printed."""
        output, errors = child.communicate(timeout=PATIENCE)
        assert child.returncode == 0, errors
        return output + errors

    def retune(self, line):
        return self.finish(self.start(line))

    def refusal(self, line):
        """Demands failure, and returns the complaint as one line."""
        child = self.start(line)
        _, errors = child.communicate(timeout=PATIENCE)
        assert child.returncode == 1, errors
        return " ".join(word for word in errors.split() if word not in "│|")

    def status(self):
        return json.loads(self.retune("status --json"))

    def mark(self, name):
        return self.status()["run"][name]

    def await_progress(self):
        """Until output of input that is yet to come has been read."""
        # Until a whole spectrum has come, the marks may pass its positions with no input at all.
        ingested = max(self.mark("ingested"), CHANNELS)
        wait_for("the floor to rise", lambda: self.mark("floor") > ingested)

    def await_rest(self):
        """Until the controller takes the stream to be at rest."""
        wait_for("the stream to rest", lambda: self.mark("ingested") > 0 and self.mark("ingest_rate") == 0)

    def pids(self, *names):
        return [node["pid"] for node in self.status()["nodes"] if node["name"] in names]

    def kill(self, name):
        os.kill(*self.pids(name), signal.SIGKILL)

    def load(self, name):
        return np.load(self.folder / name)

    def save(self, name, array):
        np.save(self.folder / name, array)

    def reference(self, options="", output="beams", **inputs):
        for name, array in inputs.items():
            self.save(f"true-{name}.npy", array)
        files = "".join(f" --input {name}=true-{name}.npy" for name in inputs)
        self.retune(f"reference {self.program}{files} --output {output}=true.npy {options}")
        return self.load("true.npy")

    def close(self):
        for child in self.children:
            child.kill()
            child.communicate()
        self.retune("down --dir cluster")
        for log in (self.folder / "cluster/logs").iterdir():
            assert "panicked" not in log.read_text(), log
        for blocks in self.folder.glob("cluster/node*/blocks"):
            blocks.unlink()


def plain_layout(*options):
    """The words that state the plain layout, unless `options` state one. Most senders here have no descriptors."""
    return [] if any("--layout" in str(it) for it in options) else ["--layout=plain"]
