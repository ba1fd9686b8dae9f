"""A small site with a network, mounts and a host name of its own. It has no route to anything else, and needs root."""

import json
import os
import shlex
import signal
import subprocess
from pathlib import Path

import numpy as np
from operating_kit import COPY, noise
from testbed import RETUNE, eventually, require


class Island:
    def __init__(self, folder):
        self.folder, self.processes, self.env = Path(folder), {}, os.environ | {"NO_COLOR": "1"}
        self.env.pop("RETUNE_CLUSTER", None)
        line = ["unshare", "--net", "--mount", "--uts", "sh", "-c", "echo; exec sleep 900"]
        self.holder = subprocess.Popen(line, stdout=subprocess.PIPE)
        require(self.holder.stdout.readline(), "the right to make namespaces")
        self.enter = [
            "nsenter",
            f"--target={self.holder.pid}",
            "--net",
            "--mount",
            "--uts",
            f"--wdns={folder}",
        ]
        self.hosts("")
        self.write("resolv.conf", "")
        self.write("nsswitch.conf", "hosts: files dns\n")
        self.sh("ip link set lo up; hostname site; mount -t tmpfs none /dev/shm")
        self.sh("for file in hosts resolv.conf nsswitch.conf; do mount --bind $file /etc/$file; done")
        self.write("cluster.toml", 'name = "island"\ncontrollers = ["127.0.0.1:7400"]\n')

    def close(self):
        self.kill(*self.processes)
        self.holder.kill()
        self.holder.wait()

    def write(self, name, text):
        (self.folder / name).write_text(text)

    def hosts(self, text):
        self.write("hosts", f"{text}\n127.0.0.1 localhost site\n")

    def silent_network(self):
        """10.9.0.0/24 and fd09::/64 then lead to an interface on which nobody answers. Ours is number 1 in each."""
        self.sh("ip link add void type veth peer name end; ip link set void arp off up; ip link set end up")
        self.sh("ip address add 10.9.0.1/24 dev void; ip address add fd09::1/64 dev void nodad")

    def credentials(self, controllers):
        (self.folder / "cluster.toml").unlink()
        self.sh(f"{RETUNE} init --dir . --controllers '{controllers}'")

    def attempt_sh(self, line, seconds=60):
        """The exit status and all that was printed. The status is None if the command had to be killed."""
        name = f"command{len(self.processes)}"
        process = self.spawn_sh(name, line)
        try:
            return process.wait(seconds), self.log(name)
        except subprocess.TimeoutExpired:
            self.kill(name)
            return None, self.log(name)

    def sh(self, line, seconds=60):
        status, text = self.attempt_sh(line, seconds)
        require(status == 0, f"`{line}` to succeed, but it gave {status}: {text}")
        return text

    def spawn_sh(self, name, line):
        with open(self.folder / f"{name}.log", "a") as log:
            options = dict(
                stdin=subprocess.DEVNULL, stdout=log, stderr=log, env=self.env, start_new_session=True
            )
            self.processes[name] = subprocess.Popen([*self.enter, "bash", "-ec", line], **options)
        return self.processes[name]

    def spawn(self, name, line, before="exec"):
        return self.spawn_sh(name, f"{before} {RETUNE} -c cluster.toml {line}")

    def attempt(self, line, seconds=60, before="exec"):
        return self.attempt_sh(f"{before} {RETUNE} -c cluster.toml {line}", seconds)

    def run(self, line, seconds=60, before="exec"):
        return self.sh(f"{before} {RETUNE} -c cluster.toml {line}", seconds)

    def log(self, name):
        return (self.folder / f"{name}.log").read_text(errors="replace")

    def kill(self, *names):
        for process in [self.processes[name] for name in names]:
            if process.poll() is None:
                os.killpg(process.pid, signal.SIGKILL)
            process.wait()

    def controller(self, more="", store="--dir control --mirror mirror"):
        self.spawn("controller", f"controller {store} {more}")

    def node(self, node, before="exec", **changes):
        """An option that is None is left out."""
        options = dict(name=node, host=node, dir=node, cores=1, memory="256MiB", disk="128MiB") | changes
        words = [f"--{key} {shlex.quote(str(value))}" for key, value in options.items() if value is not None]
        return self.spawn(node, "node " + " ".join(words), before)

    def status(self):
        status, text = self.attempt("status --json", 20)
        return json.loads(text[text.index("{") :]) if status == 0 else {"nodes": []}

    def up(self):
        return {it["name"]: it for it in self.status()["nodes"] if it["state"] == "up"}

    def await_up(self, count, seconds=30):
        require(eventually(lambda: len(self.up()) >= count, seconds), f"{count} nodes to come up")

    def submit_copy(self):
        """Submits a program that copies `x` to `out`, and saves samples for it as in.npy."""
        self.write("copy.toml", COPY)
        np.save(self.folder / "in.npy", samples := noise(8192))
        self.run("submit copy.toml")
        return samples

    def copies(self, samples, seconds=20):
        """Feeds in.npy and reads the output. Returns None if that is exact, and else what went wrong."""
        for line in ["feed x --from in.npy --close", "read out --to out.npy"]:
            status, text = self.attempt(line, seconds)
            if status != 0:
                return f"`{line}` gave {status}: {text}"
        return None if np.array_equal(np.load(self.folder / "out.npy"), samples) else "the output differs"


def open_island(tmp_path):
    """For a fixture."""
    island = Island(tmp_path)
    yield island
    island.close()
