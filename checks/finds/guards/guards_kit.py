"""What the tests of this folder share."""

import os
import subprocess
from pathlib import Path

from testbed import require

import retune

PROJECT = Path(os.environ["RETUNE_PROJECT"])
GAIN = 'frame = 1024\n[inputs]\nx = "f32[lane=4]"\n[tables]\ngains = 1.0\n[stages.gain]\nfrom = "x"\n[outputs]\nout = "gain"\n'


def run(*words, seconds=60, **options):
    words = [str(word) for word in words]
    return subprocess.run(
        words, stdin=subprocess.DEVNULL, capture_output=True, text=True, timeout=seconds, **options
    )


def gain_program(folder):
    (folder / "gain.toml").write_text(GAIN)
    return retune.Program.load(folder / "gain.toml")


def stop(bed, name):
    bed.processes[name].terminate()
    bed.processes[name].wait()


def start(bed, name):
    bed.spawn(name, *bed._commands[name])


def flip(path, offset, bit):
    with open(path, "r+b") as file:
        byte = os.pread(file.fileno(), 1, offset)[0]
        os.pwrite(file.fileno(), bytes([byte ^ 1 << bit]), offset)


class Machines:
    """Network namespaces that stand for machines. They have no route to anything else."""

    def __init__(self, *names):
        self.names = {name: f"guards-{os.getpid()}-{name}" for name in names}

    def __enter__(self):
        for name, namespace in self.names.items():
            require(run("ip", "netns", "add", namespace).returncode == 0, "the right to make namespaces")
            self.ip(name, "link set lo up")
        return self

    def __exit__(self, *_):
        for namespace in self.names.values():
            run("ip", "netns", "delete", namespace)

    def ip(self, name, words):
        done = run("ip", "-n", self.names[name], *words.split())
        require(done.returncode == 0, f"ip {words}: {done.stderr}")

    def join(self, first, second, subnet):
        """They get the addresses 1 and 2 of that subnet."""
        self.ip(first, f"link add to-{second} type veth peer name to-{first} netns {self.names[second]}")
        for number, (name, other) in enumerate([(first, second), (second, first)], 1):
            self.ip(name, f"address add {subnet}.{number}/24 dev to-{other}")
            self.ip(name, f"link set to-{other} up")

    def on(self, name, *words):
        return ["nsenter", f"--net=/run/netns/{self.names[name]}", *map(str, words)]
