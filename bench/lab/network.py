"""Machines with slow, delayed links, as network namespaces joined by wire.c."""

import os
import signal
import subprocess
from collections.abc import Sequence
from contextlib import ExitStack
from pathlib import Path


class Network:
    """`links` has each machine's MB/s out and in. The namespaces go when `stack` is closed."""

    def __init__(self, stack: ExitStack, folder: Path, links: Sequence[tuple[float, float]]) -> None:
        self._prefix = f"retune-lab-{os.getpid()}-"
        for machine in range(len(links)):
            subprocess.run(["ip", "netns", "add", self._name(machine)], check=True)
            stack.callback(subprocess.run, ["ip", "netns", "delete", self._name(machine)])
        wire, source = folder / "wire", Path(__file__).with_name("wire.c")
        subprocess.run(["cc", "-O2", "-o", wire, source, "-lm"], check=True)
        rates = [f"{out}/{into}" for out, into in links]
        # Each way takes 2 to 38 ms, as between loaded virtual machines.
        self._wire = subprocess.Popen(
            ["nice", "-n", "-10", wire, self._prefix, "2", "38", *rates], stdout=subprocess.PIPE
        )
        stack.callback(self._wire.kill)
        self._answer()
        for machine in range(len(links)):
            steps = [
                "link set lo up",
                f"address add {self.address(machine)}/24 dev wire",
                "link set wire mtu 60000 txqueuelen 10000 up",
            ]
            batch = ["ip", "-n", self._name(machine), "-b", "-"]
            subprocess.run(batch, input="\n".join(steps), text=True, check=True)

    def address(self, machine: int) -> str:
        return f"10.88.0.{machine + 1}"

    def on(self, machine: int) -> list[str]:
        """The words that run a command on a machine."""
        return ["ip", "netns", "exec", self._name(machine)]

    def carried(self) -> tuple[int, int]:
        """Packets and bytes so far."""
        self._wire.send_signal(signal.SIGUSR1)
        packets, size = map(int, self._answer().split())
        return packets, size

    def cut_first_link(self) -> None:
        """Leaves it a fifth of its rate, each way."""
        self._wire.send_signal(signal.SIGUSR2)

    def _name(self, machine: int) -> str:
        return f"{self._prefix}{machine}"

    def _answer(self) -> bytes:
        assert self._wire.stdout
        if line := self._wire.stdout.readline():
            return line
        raise SystemExit("the wire has ended")
