"""A cluster on this machine, and the means to harm it from outside."""

import contextlib
import fcntl
import os
import select
import shutil
import signal
import struct
import subprocess
import tomllib
from pathlib import Path

EXT4_SHUTDOWN, WITHOUT_FLUSHING = 0x8004587D, 2
FREEZE, THAW = 0xC0045877, 0xC0045878
NODES, MEMORY_MIB, DISK_MIB = 5, 512, 256


def shell(*words, **options):
    return subprocess.run([str(word) for word in words], check=True, capture_output=True, **options)


def send(pid, number):
    with contextlib.suppress(ProcessLookupError, TypeError):
        os.kill(pid, number)


class Machine:
    """With `privileged`, this process has its own network and mounts, and the cluster its own file system."""

    def __init__(self, command, folder, privileged, etcd):
        self.command, self.privileged, self.etcd = command, privileged, etcd
        self.dir, self.image, self.copies = folder / "cluster", folder / "disk.img", folder / "copies"
        self.logs, self.file = folder / "logs", folder / "cluster.toml"
        self.held = set()
        for path in (self.dir, self.logs, self.copies):
            path.mkdir()
        if privileged:
            shell("ip", "link", "set", "lo", "up")
            shell("truncate", "-s", "4G", self.image)
            shell("mkfs.ext4", "-q", self.image)
            shell("mount", "-o", "loop,discard", self.image, self.dir)
        (self.dir / "logs").symlink_to(self.logs)
        self.up()
        shutil.copy(self.dir / "cluster.toml", self.file)
        if privileged:
            shell("sync", "-f", self.dir)

    def up(self):
        """Starts what is down. Gives the complaint, if there is one."""
        options = [f"--nodes={NODES}", "--cores=1", f"--memory={MEMORY_MIB}MiB", f"--disk={DISK_MIB}MiB"]
        words = [*self.command, "up", "--dir", self.dir, *options, *(["--etcd"] if self.etcd else [])]
        done = subprocess.run(words, capture_output=True, text=True, check=False)
        return done.stderr if done.returncode else None

    def processes(self, kind=""):
        found = {}
        for entry in Path("/proc").glob("[0-9]*"):
            with contextlib.suppress(OSError, ValueError):
                words = (entry / "cmdline").read_text().split("\0")
                if "--name" in words and any(word.startswith(f"{self.dir}/") for word in words):
                    found[words[words.index("--name") + 1]] = int(entry.name)
        return {name: pid for name, pid in sorted(found.items()) if name.startswith(kind)}

    def kill(self, *names):
        pids = [pid for name, pid in self.processes().items() if name in names]
        for number in (signal.SIGSTOP, signal.SIGKILL):
            for pid in pids:
                send(pid, number)
        for pid in pids:
            with contextlib.suppress(ProcessLookupError):
                handle = os.pidfd_open(pid)
                select.select([handle], [], [], 30)
                os.close(handle)

    @contextlib.contextmanager
    def frozen(self, *pids):
        self.held.update(pids)
        for pid in pids:
            send(pid, signal.SIGSTOP)
        try:
            yield
        finally:
            for pid in pids:
                send(pid, signal.SIGCONT)
            self.held.difference_update(pids)

    @contextlib.contextmanager
    def hung(self):
        """Every write to the cluster's file system waits."""
        handle = os.open(self.dir, os.O_RDONLY)
        fcntl.ioctl(handle, FREEZE)
        try:
            yield
        finally:
            fcntl.ioctl(handle, THAW)
            os.close(handle)

    def cut_power(self):
        """Whatever was not synced is lost."""
        everything = self.processes()
        with self.frozen(*everything.values()):
            handle = os.open(self.dir, os.O_RDONLY)
            fcntl.ioctl(handle, EXT4_SHUTDOWN, struct.pack("I", WITHOUT_FLUSHING))
            os.close(handle)
            self.kill(*everything)
        shell("umount", self.dir)
        shell("mount", "-o", "loop,discard", self.image, self.dir)

    def copy(self, name):
        shutil.rmtree(self.copies / name, ignore_errors=True)
        with self.frozen(self.processes().get(name)):
            shell("cp", "-a", "--sparse=always", self.dir / name, self.copies / name)

    def wipe(self, name, put_back=False):
        shutil.rmtree(self.dir / name)
        if put_back:
            shell("cp", "-a", "--sparse=always", self.copies / name, self.dir / name)
        if self.privileged:
            shell("sync", "-f", self.dir)

    def damage(self, name, dice):
        """Flips a bit in every 256 KiB or so of a node's blocks."""
        with self.frozen(self.processes().get(name)), open(self.dir / name / "blocks", "r+b") as blocks:
            size = blocks.seek(0, os.SEEK_END)
            for offset in dice.sample(range(size), size >> 18):
                if any(old := os.pread(blocks.fileno(), 1, offset)):
                    os.pwrite(blocks.fileno(), bytes([old[0] ^ 16]), offset)
            os.fsync(blocks.fileno())

    def ports(self, pid):
        """Those of all its sockets, whichever end opened them."""
        sockets = set()
        for handle in Path(f"/proc/{pid}/fd").glob("*"):
            with contextlib.suppress(OSError):
                sockets.add(os.readlink(handle))
        rows = [line.split() for line in Path("/proc/net/tcp").read_text().splitlines()[1:]]
        return {int(row[1].split(":")[1], 16) for row in rows if f"socket:[{row[9]}]" in sockets}

    def listening_port(self, node):
        return tomllib.loads((self.dir / "layout.toml").read_text())["nodes"][int(node.removeprefix("node"))]

    def block(self, ports):
        listed = "{" + ",".join(map(str, ports)) + "}"
        rules = f"tcp dport {listed} drop; tcp sport {listed} drop;" if ports else ""
        script = "add table inet cut; delete table inet cut; "
        script += f"table inet cut {{ chain in {{ type filter hook input priority 0; {rules} }}; }}\n"
        shell("nft", "-f", "-", input=script.encode())

    def close(self):
        self.kill(*self.processes())
        if self.privileged:
            subprocess.run(["umount", self.dir], check=False)
            self.image.unlink()
        shutil.rmtree(self.dir)
        shutil.rmtree(self.copies)


def usage(pid, folder):
    """Resident bytes, open files and bytes on disk."""
    resident = int(Path(f"/proc/{pid}/statm").read_text().split()[1]) * os.sysconf("SC_PAGE_SIZE")
    stored = sum(path.stat().st_blocks * 512 for path in folder.rglob("*"))
    return {"memory": resident, "files": len(os.listdir(f"/proc/{pid}/fd")), "disk": stored}
