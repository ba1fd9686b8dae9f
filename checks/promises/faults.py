"""The faults. Each harms something and returns; the trial then restarts what is down and waits for output.

None loses more than one node's disk before status has said that all is repaired, as docs/operations.md asks.
"""

import contextlib
import random
import re
import signal
import threading
import time

import retune
from machine import send


class Faults:
    OF_CLIENTS = (
        "kill_source",
        "replace_frozen_source",
        "kill_consumer",
        "pause_client",
        "dribble_and_kill_source",
    )
    OF_SOME = (
        *("kill_node", "pause_node", "empty_node", "stale_node", "kill_two_nodes", "kill_during_switch"),
        *("empty_nodes_in_turn", "empty_node_and_kill_source", "kill_leader", "pause_leader"),
        *("replace_source_without_holders", "drain_and_empty_two_nodes", "rot_node", "storm"),
        "dribble_and_empty_node",
    )
    OF_DISKS = ("empty_nodes_in_turn", "stale_node", "kill_everything_and_empty_node", "cut_power")
    """These are also imposed on a full store."""
    OF_ETCD = ("kill_etcd", "pause_etcd", "empty_etcd", "hang_etcd")
    OF_NETWORK = ("isolate_node", "deafen_node", "isolate_leader")
    OF_ALL = ("kill_controllers", "kill_everything", "kill_everything_and_empty_node")

    def __init__(self, trial, spared=()):
        self.trial, self.machine, self.spared = trial, trial.machine, spared
        self.dice = random.Random(f"{trial.job.seed} {trial.job.name} faults")
        self.names = list(self.OF_CLIENTS)
        if self.machine:
            self.names += self.OF_SOME + self.OF_ETCD * self.machine.etcd + self.OF_ALL * (not spared)
            if self.machine.privileged:
                self.names += (
                    self.OF_NETWORK + ("hang_disk",) + ("cut_power", "dribble_and_cut_power") * (not spared)
                )
        self.names = [name for name in self.names if re.search(trial.options.faults, name)]

    def some(self, kind, count=1):
        running = self.machine.processes(kind) if self.machine else {}
        running |= {name: None for name in self.trial.clients if name.startswith(kind)}
        chosen = self.dice.sample([name for name in running if name not in self.spared], count)
        self.trial.log("target", names=chosen)
        return chosen

    def leader(self):
        pid = self.trial.status()["controller_pid"]
        return next((name for name, each in self.machine.processes().items() if each == pid), "controller0")

    def linger(self, longest=4):
        time.sleep(self.dice.uniform(0, longest))

    def pause(self, name):
        with self.machine.frozen(self.machine.processes()[name]):
            self.linger(7)

    def kill_source(self):
        self.trial.kill(*self.some("source"))
        self.linger(2)

    def kill_consumer(self):
        self.trial.kill(*self.some("consumer"))
        self.linger(2)

    def pause_client(self):
        pid = self.trial.clients[self.some(self.dice.choice(["source", "consumer"]))[0]].pid
        send(pid, signal.SIGSTOP)
        self.linger()
        send(pid, signal.SIGCONT)

    @contextlib.contextmanager
    def dribbling(self):
        """Sources flush after each small send, so what follows finds frames that are partly acknowledged."""
        with self.trial.phase("dribble"):
            time.sleep(self.dice.uniform(0.3, 1))
            yield

    def dribble_and_kill_source(self):
        with self.dribbling():
            self.trial.kill(*self.some("source", 2 if len(self.trial.job.slices) > 2 else 1))

    def dribble_and_empty_node(self):
        self.trial.await_repair()
        with self.dribbling():
            self.empty_node_and_kill_source()

    def dribble_and_cut_power(self):
        with self.dribbling():
            self.cut_power()

    def ask_while(self, hung):
        """Status is asked once output has had time to fall behind."""
        self.trial.await_flow()
        answers = []

        def ask():
            with contextlib.suppress(retune.Unreachable):
                answers.append(self.trial.cluster.status()["waiting_for"])

        with hung:
            time.sleep(5)
            asking = threading.Thread(target=ask, daemon=True)
            asking.start()
            asking.join(3)
            self.trial.log("hung", answers=list(answers), etcd=self.machine.etcd)

    def hang_disk(self):
        """Under the nodes and the control store alike."""
        self.ask_while(self.machine.hung())

    def hang_etcd(self):
        self.ask_while(self.machine.frozen(*self.machine.processes("etcd").values()))

    def replace_frozen_source(self):
        """The old one wakes up, and goes on sending other bytes for the same positions."""
        (name,) = self.some("source")
        old = self.trial.clients[name]
        send(old.pid, signal.SIGSTOP)
        self.trial.start(name)
        self.linger(3)
        send(old.pid, signal.SIGCONT)

    def replace_source_without_holders(self):
        """The new source cannot see all that the old one left."""
        pids = [self.machine.processes()[name] for name in self.some("node", 2)]
        (name,) = self.some("source")
        with self.machine.frozen(*pids):
            self.linger(1)
            self.trial.kill(name)
            self.trial.start(name)
            self.linger()

    def kill_node(self):
        self.machine.kill(*self.some("node"))
        self.linger()

    def kill_two_nodes(self):
        self.machine.kill(*self.some("node", 2))
        self.linger()

    def pause_node(self):
        self.pause(*self.some("node"))

    def lose_disk(self, name, put_back=False):
        self.trial.await_repair()
        self.machine.kill(name)
        self.machine.wipe(name, put_back)

    def empty_node(self):
        self.lose_disk(*self.some("node"))
        self.linger(2)

    def lose_node_until_repaired(self):
        """Only on a full store: the others must find room for its copies, with no new disk to help them."""
        (name,) = self.some("node")
        self.lose_disk(name)
        time.sleep(3)
        self.trial.await_repair(without=name)

    def empty_nodes_in_turn(self):
        """With a consumer away, so that there is something to lose."""
        if "consumer0" in self.trial.clients:
            self.trial.kill(*self.some("consumer"))
            time.sleep(2)
        for name in self.some("node", 3):
            self.lose_disk(name)
            self.trial.up()

    def empty_node_and_kill_source(self):
        self.lose_disk(*self.some("node"))
        self.trial.kill(*self.some("source"))

    def stale_node(self):
        """The copy may be from an earlier run."""
        (name,) = self.some("node")
        if not (self.machine.copies / name).exists() or self.dice.random() < 0.6:
            self.machine.copy(name)
            self.linger()
        self.lose_disk(name, put_back=True)

    def drain_and_empty_two_nodes(self):
        """A drained node has no copy that matters, so one more may go with it."""
        names = self.some("node", 2)
        if "consumer0" in self.trial.clients:
            self.trial.kill(*self.some("consumer"))
            time.sleep(2)
        self.trial.await_repair()
        self.trial.command("drain", names[0])
        self.machine.kill(*names)
        for name in names:
            self.machine.wipe(name)

    def rot_node(self):
        """The damage must not reach the output. The disk is then replaced, so that it is the only one lost."""
        (name,) = self.some("node")
        self.trial.await_repair()
        self.trial.kill(*self.some("consumer"))
        time.sleep(2)
        self.machine.damage(name, self.dice)
        if self.dice.random() < 0.5:
            self.machine.kill(name)
            self.trial.up()
        self.trial.await_output()
        self.lose_disk(name)

    def storm(self):
        """Crashes of anything, each in the middle of the recovery from the last."""
        for _ in range(8):
            (name,) = self.some("")
            if not name.startswith("operator"):
                (self.trial.kill if name in self.trial.clients else self.machine.kill)(name)
            self.linger(0.4)
            if self.dice.random() < 0.5:
                self.trial.up()
                self.trial.revive()

    def kill_during_switch(self):
        victim = self.dice.choice([self.leader(), *self.some("node")])
        victim = self.some("node")[0] if victim in self.spared else victim

        def switch():
            with contextlib.suppress(Exception):
                self.trial.cluster.switch()

        threading.Thread(target=switch, daemon=True).start()
        self.linger(0.3)
        self.machine.kill(victim)
        self.linger(2)

    def kill_leader(self):
        self.machine.kill(*{self.leader()} - set(self.spared))
        self.linger()

    def pause_leader(self):
        self.pause(self.leader())

    def kill_controllers(self):
        self.trial.await_flow()
        self.machine.kill(*self.machine.processes("controller"))
        self.trial.log("leaderless")
        time.sleep(3)

    def kill_etcd(self):
        self.machine.kill(*self.some("etcd", self.dice.choice([1, 2])))
        self.linger()

    def pause_etcd(self):
        self.pause(*self.some("etcd"))

    def empty_etcd(self):
        (name,) = self.some("etcd")
        self.machine.kill(name)
        self.machine.wipe(name)

    def isolate(self, name):
        """A connection that it opens meanwhile works for a moment, until that is cut too."""
        pid, ports, until = self.machine.processes()[name], set(), time.time() + self.dice.uniform(1, 7)
        while time.time() < until:
            ports |= self.machine.ports(pid)
            self.machine.block(ports)
            time.sleep(0.05)
        self.machine.block([])

    def isolate_node(self):
        self.isolate(*self.some("node"))

    def isolate_leader(self):
        self.isolate(self.leader())

    def deafen_node(self):
        """Nobody can call it, but its own calls and heartbeats go through."""
        self.machine.block([self.machine.listening_port(*self.some("node"))])
        self.linger(8)
        self.machine.block([])

    def kill_clients(self):
        self.trial.kill(*(name for name in self.trial.clients if not name.startswith("operator")))

    def kill_everything(self):
        self.machine.kill(*self.machine.processes())
        if self.dice.random() < 0.5:
            self.kill_clients()
        self.linger(2)

    def kill_everything_and_empty_node(self):
        self.trial.await_repair()
        self.kill_everything()
        self.machine.wipe(f"node{self.dice.randrange(len(self.trial.setup['nodes']))}")

    def cut_power(self):
        """The sources die too, so that nothing is sent again."""
        self.machine.cut_power()
        self.kill_clients()


def drift(machine, seed, stop):
    """Holds two nodes at a time to between 0.3 and full speed."""
    dice = random.Random(seed)
    while not stop.is_set():
        nodes = list(machine.processes("node").values())
        slowed, speed = dice.sample(nodes, min(2, len(nodes))), dice.uniform(0.3, 1)
        for _ in range(200):
            for number, share in ((signal.SIGSTOP, 1 - speed), (signal.SIGCONT, speed)):
                for pid in set(slowed) - machine.held:
                    send(pid, number)
                stop.wait(0.1 * share)
