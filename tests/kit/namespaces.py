"""Several machines on one."""

import os
import subprocess

from testbed import require


def run(*words, seconds=60, **options):
    words = [str(word) for word in words]
    return subprocess.run(
        words, stdin=subprocess.DEVNULL, capture_output=True, text=True, timeout=seconds, **options
    )


class Machines:
    """Network namespaces that stand for machines. They have no route to anything else."""

    def __init__(self, *names):
        self.names = {name: f"retune-{os.getpid()}-{name}" for name in names}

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
