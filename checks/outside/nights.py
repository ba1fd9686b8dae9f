"""A night of `retune observe` in a storm, in which the scheduler, the source and the saver of tables fail too."""

import time

import numpy as np
from judge import Judge
from scenes import scene, squall
from trial import Trial, background, eventually

SCANS = {"first": (2, 12, "A"), "second": (12, 20, "B"), "third": (24, 36, "C"), "added": (36, 44, "A")}
"""The seconds at which each begins and ends, and its source. The first calibrates, and the last is added in the night."""
SECONDS = 46
PROMISES = [405, 406]


class NightTrial(Trial):
    def begin(self) -> None:
        import night_kit  # It takes seconds to import, and no other scene needs it.

        self.kit, self.sources, self.readers = night_kit, ["source0"], ["scheduler", "saver"]
        self.holders, command = self.readers, self.machine.retune
        night_kit.write_array(self.folder, {"lead": self.settings.lead}, renew=3)
        self.write_scans("first", "second", "third")
        stretches = [("A", 0, 12), ("B", 12, 22), ("C", 22, 36), ("A", 36, SECONDS)]
        samples = np.concatenate([night_kit.sky(*it) for it in stretches])
        np.save(self.folder / "antennas.npy", samples)
        flags = np.ones((len(samples) // night_kit.CHANNELS, *samples.shape[1:3]), np.uint8)
        np.save(self.folder / "arrived.npy", flags)
        files = [self.folder / it for it in ("array.toml", "scans.toml")]
        self.machine.start(
            "scheduler", [*command, "observe", *files, "--to", self.folder / "archive", "--playback"]
        )
        assert eventually(lambda: "following" in self.said(), 60), "the scheduler did not start"
        self.machine.start("saver", [*command, "tables", "--save", self.folder / "history", "--follow"])
        assert eventually(lambda: (self.latest["run"] or {}).get("history_subscriptions"), 30), "no saver"
        self.client("source0", "playback", night_kit.RATE)
        background(self.keep_time)

    def keep_time(self) -> None:
        while not time.sleep(0.1):
            self.board["due"] = self.latest["run"]["ingested"] + self.kit.RATE

    def write_scans(self, *names: str, **more: object) -> None:
        scans = [
            self.kit.scan(name, begins, ends - begins, source, calibrate=name == "first")
            for name, (begins, ends, source) in SCANS.items()
            if name in names
        ]
        self.kit.write_scans(self.folder, *scans, **{"record": ["beams.npy", "voltages.npy"]} | more)

    def said(self) -> str:
        return (self.folder / "scheduler.log").read_text()

    def has_ended(self, name: str, seconds: float) -> bool:
        return eventually(lambda: self.machine.processes[name].poll() == 0, seconds)


@scene(nodes=[4, 5], etcd=[True, False], lead=2, tempo=2, force=True, leisure=2)
def schedule(t: NightTrial) -> None:
    """The schedule is spoiled, mended and lengthened. Each scan's files must be those of one unbroken run."""
    t.log("at stake", promises=PROMISES)
    t.write_scans(*SCANS, record=["nothing.npy"])
    t.expect(
        [407], eventually(lambda: "nothing" in t.said(), 15), "a wrong schedule is refused with its cause"
    )
    t.write_scans(*SCANS)
    t.expect(
        [407], eventually(lambda: "scan added" in t.order("tables").said, 15), "an added scan gets its tables"
    )
    t.operate("switches")
    storm = background(squall, t, SECONDS - 10)
    while storm.join(t.dice.uniform(4, 9)) or storm.is_alive():
        t.restart("scheduler")
    t.rest_operators()
    t.expect([37], t.has_ended("source0", 60), "the source ends within 60 s")
    is_over = t.has_ended("scheduler", 40) and t.has_ended("saver", 20)
    if t.expect([406, 408], is_over, f"the night ends with status 0: {t.said()[-300:]}"):
        compare(t)


def compare(t: NightTrial) -> None:
    kit, outputs = t.kit, {"beams": t.kit.STEP, "voltages": t.kit.CHANNELS}
    sizes = dict(
        antennas=len(kit.PLACES), channels=kit.CHANNELS, taps=4, beams=2, integrate=16, correlate=256
    )
    words = [f"-D{key}={value}" for key, value in (sizes | {"max_delay": 1}).items()]
    words += [f"--input={it}={t.folder / it}.npy" for it in ("antennas", "arrived")]
    words += [f"--output={it}={t.folder / it}.npy" for it in outputs]
    answer = t.order("reference", t.folder / "night.toml", f"--history={t.folder / 'history'}", *words)
    if not t.expect([62], answer.ok, f"the history replays: {answer.said}"):
        return
    for name, (begins, ends, _) in SCANS.items():
        for output, step in outputs.items():
            found = np.load(t.folder / "archive" / name / f"{output}.npy")
            right = np.load(t.folder / f"{output}.npy")[begins * kit.RATE // step : ends * kit.RATE // step]
            is_exact = found.tobytes() == right[:, : found.shape[1]].tobytes()
            t.expect([2, 3, 62, *PROMISES, 408], is_exact, f"the {output} of `{name}` are the reference's")
        # With a source as strong as the noise, a beam on it has 7 times the noise's power, and one elsewhere about 2.
        beam = np.load(t.folder / "archive" / name / "beams.npy")[:-1, 0]
        least = beam.reshape(len(beam), -1).mean(1).min() / (88**2 * len(kit.PLACES) * 2 * 200 * 16)
        t.expect(
            [405], least > 5, f"each token of `{name}` has its source in the beam; the least has {least:.1f}"
        )
    t.count("scans compared", len(SCANS))
    t.count("starts of the scheduler", t.said().count("following"))


class NightJudge(Judge):
    def checks(self) -> list:
        return [self.exits, self.processes]

    def exits(self) -> None:
        failures = [(e.process, e.code) for e in self.events["exit"] if e.process in ("scheduler", "saver")]
        self.rule([42, 406], not failures, f"these failed by themselves: {failures}")
