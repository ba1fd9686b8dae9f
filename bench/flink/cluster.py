"""A standalone Flink cluster, seated as `retune bench` seats ours: a core for each task manager, one for the
job manager, and the rest for clients."""

import json
import os
import socket
import subprocess
import threading
import time
import urllib.request
from contextlib import suppress
from pathlib import Path

HERE = Path(__file__).resolve().parent
TARGET = HERE.parent.parent / "target"
OPENED = "lang net io nio lang.reflect text time util util.concurrent util.concurrent.atomic".split()
JOB_MANAGER = "org.apache.flink.runtime.entrypoint.StandaloneSessionClusterEntrypoint"
TASK_MANAGER = "org.apache.flink.runtime.taskexecutor.TaskManagerRunner"
# The threads that make, serialise and send samples.
SOURCE_THREADS = ("Source: ", "OutputFlusher", "Flink Netty Ser")


def wait_for(what, test, seconds=120):
    deadline = time.time() + seconds
    while not (found := test()):
        if time.time() > deadline:
            raise TimeoutError(f"gave up waiting for {what}")
        time.sleep(0.02)
    return found


def free_port():
    with socket.create_server(("127.0.0.1", 0)) as listener:
        return listener.getsockname()[1]


def text(value):
    return value if isinstance(value, str) else json.dumps(value)


class Cluster:
    def __init__(self, settings, nodes, cores, scenario, seed, folder):
        self.nodes, self.cores, self.clients, self.folder = nodes, cores, cores[nodes + 1 :], folder
        self.properties = [f"-Dscenario={scenario}", f"-Dseed={seed}"]
        self.outside = SOURCE_THREADS if settings["job.sources"] == "outside" else ()
        self.own = {
            "jobmanager.rpc.port": free_port(),
            "rest.port": free_port(),
            "execution.checkpointing.dir": (folder / "checkpoints").as_uri(),
            "io.tmp.dirs": str(folder),
            "parallelism.default": nodes,
        }
        lines = [f"{key}: {text(value)}\n" for key, value in (settings | self.own).items()]
        (folder / "config.yaml").write_text("".join(lines))
        self.processes, self.seats, self.closed = [], {}, threading.Event()

    def __enter__(self):
        conf = ["--configDir", self.folder]
        try:
            self.manager = self.java("jobmanager", JOB_MANAGER, *conf)
            self.workers = [self.java(f"node{node}", TASK_MANAGER, *conf) for node in range(self.nodes)]
            self.submitter = self.java("submitter", "Submitter", stdin=subprocess.PIPE, stdout=subprocess.PIPE)
            wait_for("the task managers", self.is_up)
        except BaseException:
            self.__exit__()
            raise
        threading.Thread(target=self.keep_seated, daemon=True).start()
        return self

    def __exit__(self, *_):
        self.closed.set()
        for process in self.processes:
            process.kill()
            process.wait()

    def java(self, name, *words, **pipes):
        """It starts on all the cores, which is only quicker, and sizes itself for one."""
        command = ["taskset", "-c", ",".join(map(str, self.cores)), "java", "-XX:ActiveProcessorCount=1"]
        command += ["-Xms1g", "-Xmx1g", "-XX:MaxDirectMemorySize=1g", "-XX:+UseTransparentHugePages"]
        command += [f"--add-opens=java.base/java.{package}=ALL-UNNAMED" for package in OPENED]
        command += [f"-Djava.library.path={TARGET}/release", f"-Djava.io.tmpdir={self.folder}", *self.properties]
        command += [f"-Dlog4j.configurationFile={HERE}/log4j2.properties"]
        command += ["-cp", f"{TARGET}/flink/classes:{TARGET}/flink/python/pyflink/lib/*", *words]
        with open(self.folder / f"{name}.log", "w") as log:
            self.processes.append(subprocess.Popen(command, text=True, stderr=log, **{"stdout": log} | pipes))
        return self.processes[-1]

    def is_up(self):
        time.sleep(0.2)
        with suppress(OSError):
            return self.rest("overview")["slots-total"] == self.nodes

    def threads(self):
        """Each thread's folder in /proc, and the cores that it belongs on."""
        for core, process in zip(self.cores, [*self.workers, self.manager]):
            with suppress(OSError):
                for thread in os.listdir(f"/proc/{process.pid}/task"):
                    with suppress(OSError), open(f"/proc/{process.pid}/task/{thread}/comm") as name:
                        away = name.read().startswith(self.outside)
                        yield (process.pid, int(thread)), self.clients if away else [core]

    def keep_seated(self):
        """Every restart makes new threads, which inherit their parent's cores."""
        while not self.closed.wait(0.03):
            for (process, thread), cores in self.threads():
                with suppress(OSError):
                    if self.seats.get((process, thread)) != cores:
                        os.sched_setaffinity(thread, cores)
                        self.seats[process, thread] = cores

    def processor_seconds(self):
        """So far, on the cluster's cores and on the clients'."""

        def used(path):
            fields = Path(path).read_text().rsplit(")", 1)[1].split()
            return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")

        away = [thread for thread, cores in self.threads() if cores is self.clients]
        outside = sum(used(f"/proc/{process}/task/{thread}/stat") for process, thread in away)
        return sum(used(f"/proc/{it.pid}/stat") for it in [*self.workers, self.manager]) - outside, outside

    def rest(self, path, body=None, method=None):
        data = None if body is None else json.dumps(body).encode()
        url = f"http://127.0.0.1:{self.own['rest.port']}/{path}"
        with urllib.request.urlopen(urllib.request.Request(url, data, method=method), timeout=30) as reply:
            return json.load(reply)

    def submit(self, settings):
        pairs = (self.own | settings).items()
        print(*(f"{key}={text(value)}" for key, value in pairs), sep="\t", file=self.submitter.stdin, flush=True)
        if not (job := self.submitter.stdout.readline().strip()):
            raise RuntimeError("Flink did not take the job; see submitter.log")
        return job

    def cancel(self, job):
        self.rest(f"jobs/{job}?mode=cancel", {}, "PATCH")
        wait_for("the job to end", lambda: self.rest("overview")["jobs-running"] == 0)

    def rescale(self, job, settings, nodes):
        """Returns the job that runs from now on."""
        if settings["job.rescale"] == "adaptive":
            path, bounds = f"jobs/{job}/resource-requirements", {"lowerBound": 1, "upperBound": nodes}
            self.rest(path, {vertex: {"parallelism": bounds} for vertex in self.rest(path)}, "PUT")
            return job
        wish = {"targetDirectory": (self.folder / "savepoints").as_uri(), "formatType": "NATIVE"}
        request = self.rest(f"jobs/{job}/stop", wish)["request-id"]
        done = wait_for("the savepoint", lambda: self.rest(f"jobs/{job}/savepoints/{request}").get("operation"))
        resume = {"execution.state-recovery.path": done["location"], "parallelism.default": nodes}
        return self.submit(settings | resume)
