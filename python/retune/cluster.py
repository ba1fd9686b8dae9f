"""Operating a cluster: one that is already up, or one on this machine."""

from __future__ import annotations

import json
import os
import shutil
import signal
import subprocess
import tempfile
import warnings
import weakref
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from datetime import timedelta
from numbers import Integral, Number
from pathlib import Path
from typing import Any, Self

from numpy.typing import ArrayLike

from retune import _native
from retune._command import COMMAND
from retune.errors import ClusterError
from retune.labels import Labels, from_native, time_text
from retune.program import Program
from retune.streams import Consumer, Source
from retune.supplying import Part, Samples, supply
from retune.tokens import as_bytes, conform, convert, find, token_of, tokens_by_name


@dataclass(frozen=True)
class Guest:
    """A program that has joined the running one."""

    start: int
    """The position from which it reads."""
    first_tokens: dict[str, int]
    """For each of its inputs, the token of the running program's stream that is its token 0."""
    outputs: list[str]
    """The names to give to `Cluster.read`."""
    carried: dict[str, str] = field(default_factory=dict)
    """Its tables that have contents from the running program, each with the table that it carries on from."""


class Cluster:
    """A connection to a cluster, which runs one program at a time.

    Threads may share it, and any may watch a `Source` that another sends to. Every call lets other threads run,
    and obeys Ctrl-C; a request that is interrupted may still be carried out.

    Args:
        file: The cluster's `cluster.toml`.
    """

    def __init__(self, file: str | os.PathLike[str]) -> None:
        self.file = Path(file).absolute()
        """For `retune -c`."""
        self._client = _native.Client(file)

    # When to use `fixed_tables`, `fill_after`, `keep` and `give_up_after`: see crates/cli/src/commands/submit.rs.
    def submit(
        self,
        program: Program,
        *,
        fixed_tables: bool = False,
        lead: float | None = None,
        tune: bool = True,
        layout: str | None = None,
        subscriptions: str | Sequence[str] = "default",
        fill_after: float | None = None,
        keep: float = 0,
        give_up_after: float | None = None,
    ) -> None:
        """Starts a program, and returns when it is running.

        Args:
            fixed_tables: A promise not to call `set_table`, which lets output go on with no controller.
            lead: The seconds before a new table can act, and for which output outlasts the controller.
            tune: Whether the cluster changes the plan when it sees a better one.
            layout: The first plan's, such as "corner-turn"; by default the best.
            subscriptions: Every output is held for each of these until it has been read.
                One that is written "NAME=OUTPUT" holds only that output.
            fill_after: Zeros stand in for a source that stays away for so many seconds; see `fill`.
            keep: The seconds for which input is kept after its output is done, for `dump`.
            give_up_after: The run goes on without input that has lost both its copies for so many seconds.
        """
        if fixed_tables and lead is not None:
            raise ValueError("fixed tables have no lead; give one or the other")
        wait = None if lead is None else timedelta(seconds=lead)
        absence = None if fill_after is None else timedelta(seconds=fill_after)
        patience = None if give_up_after is None else timedelta(seconds=give_up_after)
        names, kept = _listed(subscriptions), timedelta(seconds=keep)
        self._client.submit(program._check(), fixed_tables, wait, tune, layout, names, absence, kept, patience)

    # When to use `best_effort` and `force`: see crates/cli/src/commands/add.rs.
    def add(
        self,
        program: Program,
        name: str,
        *,
        inputs: Mapping[str, str] | None = None,
        at: object = None,
        subscriptions: str | Sequence[str] = "default",
        best_effort: bool = False,
        force: bool = False,
        mends: str | None = None,
        carry: str | Sequence[str] | Mapping[str, str] = (),
        drop: str | Sequence[str] = (),
    ) -> Guest:
        """Adds a guest program to the running one, whose own outputs go on without a gap.

        The guest gives what it would give alone, on the streams that it reads from position `at` on.

        Args:
            name: Its outputs and tables are then called "NAME.theirs". A run has each name once.
            inputs: The output, stage or input that each input reads; by default the one of the same name.
            at: A position, or a time as for `labels`. By default as soon as possible.
            subscriptions: As for `submit`.
            best_effort: The host never waits for it. If it has state and falls behind, readers get `Evicted`.
            force: Adds it even if the nodes are not expected to carry the load then.
            mends: The failed guest or output whose kept input it takes. It then starts there by default.
            carry: Its tables that get the versions of the running ones of the same name, or a mapping to other names.
                A guest that takes over gets those that were set live by default.
            drop: The running tables that it is not to carry over, although they were set live.
        """
        names = _listed(subscriptions)
        options = self._position(at), names, best_effort, force, mends, _paired(carry), _listed(drop)
        return Guest(*self._client.add(program._check(), name, dict(inputs or {}), *options))

    # When to use `force`: see crates/cli/src/commands/add.rs.
    def replace(
        self,
        program: Program,
        name: str,
        *,
        inputs: Mapping[str, str] | None = None,
        at: object = None,
        subscriptions: str | Sequence[str] = "default",
        force: bool = False,
        carry: str | Sequence[str] | Mapping[str, str] = (),
        drop: str | Sequence[str] = (),
    ) -> Guest:
        """Starts another program on the run's inputs at position `at`, and ends all older outputs there, with no gap.

        The arguments are those of `add`, but the program must read every input of the run, and nothing else.
        Tables that were set live carry over to those of the same name, unless `program` was given new contents.
        """
        names = _listed(subscriptions)
        options = self._position(at), names, force, _paired(carry), _listed(drop)
        return Guest(*self._client.replace(program._check(), name, dict(inputs or {}), *options))

    # When to use `discard_unread`: see crates/cli/src/commands/remove.rs.
    def remove(
        self,
        name: str,
        *,
        at: object = None,
        discard_unread: bool = False,
        next: str | Sequence[str] = (),
        drop: str | Sequence[str] = (),
    ) -> int:
        """Ends an output or a guest at the position or time `at`, or as soon as possible, and returns that position.

        What lies before it can still be read. Stages that no other output needs go too.

        Args:
            discard_unread: Lets it end in the past, so that output which has not been read is lost.
            next: The guest that takes over if this ends the main program, or one for each input. By default it is the
                ordinary guest that starts there, or else the only one.
            drop: The tables that were set live, and that the guest which takes over is to do without.
        """
        return self._client.remove(name, self._position(at), discard_unread, _listed(next), _listed(drop))

    def source(self, input: str, part: range | None = None, *, host: str | None = None, **axes: range) -> Source:
        """Opens an input, or a `part` of its token's first axis. That ends any earlier source of it.

        `axes` choose a part of any axes by name, as in `pol=range(1), channel=range(256, 512)`.
        A node on this machine keeps the first copy of each block. If it was given a `--host`, pass that as `host`.
        """
        ends = None if part is None else _ends(part)
        return Source(input, self._client.source(input, ends, _ranges(axes), host), self._client)

    def supply(
        self,
        input: str,
        samples: Samples,
        *,
        first: Sequence[Part] = (),
        reach: Sequence[Part] = (),
        host: str | None = None,
    ) -> None:
        """Sends whichever slices of an input the cluster places on this host, until all have ended.

        A slice moves here when its supplier elsewhere stays late or has gone. An exception ends only its own slice, which
        is then placed anew. It is raised if this supplier has no other slice, and is logged if it has.

        Args:
            samples: Takes a slice, such as `{"antenna": range(4, 8)}`, and a position. It returns some tokens from
                there on, or `None` to end the stream. Each slice calls it from its own thread, and all suppliers must
                give the same samples.
            first: The slices to begin here. Some supplier must begin each slice of the input.
            reach: It is given only slices that lie within one of these; by default, any.
            host: As for `source`.
        """
        parts = [[_ranges(part) for part in listed] for listed in (first, reach)]
        supply(input, self._client.supplier(input, parts[0], parts[1], host), self._client, samples)

    # When to use `close`: see crates/cli/src/commands/feed.rs.
    def feed(self, input: str, tokens: ArrayLike, *, close: bool = False) -> None:
        """Appends an array to an input, and returns when it is acknowledged. `close` ends the stream.

        If the cluster's disks cannot hold it all, this waits for the outputs to be read, by another thread.
        If zeros have stood in for the input since its last tokens, it warns, and leaves out as much as they cover.
        """
        # Opening the input ends any source of it, so a wrong array is refused first.
        array = convert(tokens, token_of(self._client.input_token(input)), input, stream=True)
        native, first, end = self._client.source_to_append(input, len(array))
        with Source(input, native, self._client) as source:
            source.send(array[end - first :])
            if close:
                source.close()
        if first < end:
            problem = f"this array begins at token {first} of {input!r}, and zeros have taken the place of"
            warnings.warn(f"{problem} {end - first} of its tokens", stacklevel=2)

    def give_up(self) -> None:
        """Goes on without the input that has lost both its copies. `Consumer.withheld` lists the tokens that this costs."""
        self._client.give_up()

    def fill(self, input: str, part: range | None = None, **axes: range) -> None:
        """Records zeros in place of an absent source, until it is opened again and rejoins at the live position.

        Nothing that was acknowledged changes. `status()["run"]["filled"]` lists the zeros.
        """
        self._client.fill(input, None if part is None else _ends(part), _ranges(axes))

    # When to use `best_effort`: see crates/cli/src/commands/read.rs.
    def read(
        self,
        output: str,
        *,
        subscription: str = "default",
        start: int | None = None,
        best_effort: bool = False,
        **axes: range,
    ) -> Consumer:
        """Opens an output, to iterate over.

        Args:
            subscription: Remembers how far it has been read. Consumers side by side need one each.
            start: The first token; by default the first that the subscription has not confirmed. All before it
                count as confirmed. One beyond the end of an output is refused, unless a removal made that end.
            best_effort: The subscription holds no input back, and `Consumer.missed` lists what it skipped.
            axes: Only a part of each token, as in `beam=range(4, 8)`.
        """
        return Consumer(self._client.consumer(output, subscription, start, _ranges(axes), best_effort))

    def dump(
        self,
        path: str | os.PathLike[str],
        start: object,
        stop: object = None,
        *,
        input: str | None = None,
        overwrite: bool = False,
        **axes: range,
    ) -> Path:
        """Saves a stretch of an input that the nodes still hold as a .npy or .dada file, and returns its path.

        Args:
            start: A sample's number, a time as for `labels`, or "-2.5s" for so long before the newest sample.
            stop: The first sample that is left out, likewise. It may be yet to come; by default after the newest.
            input: By default the program's first.
            overwrite: Replaces the file if it exists.
            axes: Only a part of each token, as in `antenna=range(64)`.
        """
        words = [f"--cluster={self.file}", f"--output={os.fspath(path)}", f"--from={_moment(start)}"]
        words += [] if stop is None else [f"--to={_moment(stop)}"]
        words += ["--slice={}={}..{}".format(axis, *_ends(part)) for axis, part in axes.items()]
        words += ["--force"] if overwrite else []
        # A process of its own gives each dump a core, so that threads can save slices side by side.
        _command("dump", *words, *([] if input is None else [input]))
        return Path(path)

    def labels(self, output: str, *, start: object = None) -> Labels:
        """The UTC of each token of an output, and the frequency of each channel.

        Args:
            start: When sample 0 was taken, such as "2027-01-04T10:00:00Z", if the program does not say.
                It may also be an astropy `Time`, a `datetime` or a `datetime64`.
        """
        return from_native(*self._client.labels(output, None if start is None else time_text(start)))

    def set_table(self, name: str, values: ArrayLike, *, at: object = None) -> int:
        """Replaces a table from the position or time `at`, or as soon as possible, and returns that position."""
        client, tables = self._client.tables()
        token = find(tokens_by_name(tables), name, "table")
        return client.set_table(name, as_bytes(conform(values, token, name, stream=False)), self._position(at), "Python")

    # When to use `force`: see crates/cli/src/commands/switch.rs.
    def switch(
        self, layout: str | None = None, *, without: str | Sequence[str] = (), force: bool = False
    ) -> int:
        """Moves to another plan, which leaves out the nodes `without`. Returns its epoch once it has taken over.

        A plan that proves too slow is undone, and raises `ClusterError`. `force` accepts one that only falls behind.
        """
        return self._client.switch(layout, _listed(without), force)

    def drain(self, nodes: str | Sequence[str] = (), *, hosts: str | Sequence[str] = ()) -> None:
        """Moves all work and copies off some nodes, or whole hosts. Returns when they can be turned off."""
        self._client.drain(_listed(nodes), _listed(hosts))

    def undrain(self, nodes: str | Sequence[str] = (), *, hosts: str | Sequence[str] = ()) -> None:
        """Puts drained nodes back in service."""
        self._client.undrain(_listed(nodes), _listed(hosts))

    def pause_tuner(self) -> None:
        """Keeps the plan as it is until `release_tuner`. Dead nodes are still routed round."""
        self._client.tune(False)

    def release_tuner(self) -> None:
        """Lets the cluster change the plan again when it sees a better one."""
        self._client.tune(True)

    def status(self) -> dict[str, Any]:
        """What `retune status --json` prints: `state`, `epoch`, `run`, `nodes` and more.

        While the control store hangs, `confirmed` is false, and the rest may be out of date.
        """
        return dict(json.loads(self._client.status()))

    def why(self) -> list[dict[str, Any]]:
        """The cluster's recent decisions, with their reasons."""
        return list(json.loads(self._client.why()))

    def unsubscribe(self, subscription: str) -> None:
        """Stops holding output for a subscription."""
        self._client.unsubscribe(subscription)

    # When to use `discard_unread`: see crates/cli/src/commands/stop.rs.
    def stop(self, *, discard_unread: bool = False, run: str | None = None) -> None:
        """Ends the program and discards its data. The cluster stays up.

        Args:
            discard_unread: Without this, finished output that has not been read raises `ClusterError`.
            run: Stops only the run with this id, which `status` gives, and raises if another is running.
        """
        self._client.stop(discard_unread, run)

    def _position(self, at: Any) -> int | None:
        """Numbers are left for the caller to check, so that a float is not taken for a time."""
        is_time = at is not None and not isinstance(at, Number)
        return self._client.position_at(time_text(at)) if is_time else at


class LocalCluster(Cluster):
    """A cluster of processes on this machine, which lasts for a `with` block.

    Args:
        nodes: At least two, since input is kept on two. It takes three to go on through the loss of one.
        directory: Keeps the data and logs afterwards, and a new cluster there carries on from them.
            By default a temporary one, which is removed.
        cores: For each node; by default a share of the machine.
        memory: Likewise, such as "2GiB".
        disk: Likewise.
    """

    def __init__(
        self,
        nodes: int = 4,
        directory: str | os.PathLike[str] | None = None,
        *,
        cores: int | None = None,
        memory: str | None = None,
        disk: str | None = None,
    ) -> None:
        if nodes < 2:
            raise ValueError("a cluster needs two nodes, because it acknowledges only what two have")
        self.directory = Path(directory or tempfile.mkdtemp(prefix="retune-")).absolute()
        """Has a folder for each process, and `logs`."""
        self._options = {"nodes": nodes, "cores": cores, "memory": memory, "disk": disk}
        # The processes are made to outlive their parent, so they must be ended even if `close` is forgotten.
        self._end = weakref.finalize(self, _end, self.directory, directory is None, os.getpid())
        try:
            self.restart()
            super().__init__(self.directory / "cluster.toml")
        except BaseException:
            self.close()
            raise

    def kill(self, node: str) -> None:
        """Ends a node's process, such as "node1", as a crash would."""
        pids = {each["name"]: each["pid"] for each in self.status()["nodes"] if each["state"] == "up"}
        if node not in pids:
            raise ValueError(f"{node!r} is not up; these are: {', '.join(pids)}")
        os.kill(pids[node], signal.SIGKILL)

    def restart(self) -> None:
        """Starts whatever is down, and returns when it is ready."""
        options = (f"--{key}={value}" for key, value in self._options.items() if value is not None)
        _command("up", "--dir", self.directory, *options)

    def close(self) -> None:
        """Ends every process."""
        self._end()
        vars(self).pop("_client", None)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()


def _end(directory: Path, is_temporary: bool, owner: int) -> None:
    if os.getpid() != owner:
        return
    if (directory / "layout.toml").exists():
        _command("down", "--dir", directory)
    if is_temporary:
        shutil.rmtree(directory)


def _command(verb: str, *words: str | Path) -> None:
    done = subprocess.run([*COMMAND, verb, *words], capture_output=True, text=True)
    if done.returncode:
        raise ClusterError(f"`retune {verb}` failed:\n{done.stderr.rstrip()}")


def _moment(when: object) -> str:
    return str(when) if isinstance(when, str | Integral) else time_text(when)


def _paired(names: str | Sequence[str] | Mapping[str, str]) -> dict[str, str]:
    return dict(names) if isinstance(names, Mapping) else {name: name for name in _listed(names)}


def _listed(names: str | Sequence[str]) -> list[str]:
    return [names] if isinstance(names, str) else list(names)


def _ranges(axes: dict[str, range]) -> dict[str, tuple[int, int]]:
    return {axis: _ends(part) for axis, part in axes.items()}


def _ends(part: range) -> tuple[int, int]:
    if not isinstance(part, range) or part.step != 1 or not 0 <= part.start < part.stop:
        raise ValueError(f"expected a part of an axis, such as range(4, 8), not {part!r}")
    return part.start, part.stop
