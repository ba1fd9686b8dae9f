"""Writes one output to the files of the scans, and lets the cluster drop what lies between them."""

from __future__ import annotations

import time

from retune import _native
from retune.observing.archive import Archive, Part, make_folder
from retune.observing.instrument import Instrument

_SKIP_SECONDS = 1.0
"""How often output that nobody wants is let go. It costs the controller a commit."""


class Recorder:
    def __init__(self, output: str, client: _native.Client, archive: Archive, instrument: Instrument) -> None:
        self._output, self._client, self._archive, self._instrument = output, client, archive, instrument
        self._recording: _native.Recording | None = None
        self._next_skip = 0.0
        self.reached = 0
        """The tokens before this one are safely in their files, or belong in none."""

    def step(self, ingested: int) -> bool:
        """Goes on by a little, and returns whether there was anything to do."""
        progress, output, instrument = self._archive.progress, self._output, self._instrument
        assert progress.decided is not None
        part = next((it for it in progress.parts if output in it.jobs), None)
        if part is None or (part.start > ingested and progress.end is None):
            if time.monotonic() >= self._next_skip:
                self._next_skip = time.monotonic() + _SKIP_SECONDS
                self._skip(instrument.tokens(output, 0, min(ingested, progress.decided)).stop)
            return False

        tokens = instrument.tokens(output, part.start, part.end)
        # Short steps keep `reached` fresh, for a calibration that waits on it.
        stride = len(instrument.tokens(output, 0, instrument.grid + int(instrument.telescope.sample_rate)))
        first = max(self.reached, tokens.start)
        if first < (end := min(tokens.stop, first + stride)):
            self._skip(tokens.start)
            recording, self._recording = self._recording or self._open(part, tokens.start), None
            if (reached := recording.write_until(end)) < end:
                self._archive.finish(part, output, cut=int(reached * instrument.steps[output]))
            else:
                self._recording, self.reached = recording, end
        elif part.is_closed:
            self._recording = None
            self._archive.finish(part, output)
        return first < end or part.is_closed

    def _skip(self, end: int) -> None:
        if self.reached < end:
            self._client.skip(self._output, self._archive.progress.subscription, end)
            self.reached = end

    def _open(self, part: Part, first: int) -> _native.Recording:
        scan, output = self._archive.scan(part), self._output
        beams = dict(self._instrument.outputs[output].axes).get("beam")
        # An output may have picked some beams, and then nothing says where each of them points.
        has_all = beams == self._instrument.beams
        pointings = [(ra, dec) for ra, dec in scan.beams + scan.beams[:1] * ((beams or 0) - len(scan.beams))]
        path = self._archive.recorded(part, output)
        make_folder(path.parent)
        used = {"beam": (0, len(scan.beams))} if has_all else {}
        observed = scan.source, pointings if has_all else [], self._instrument.telescope.polarisations
        return self._client.record(output, self._archive.progress.subscription, (first, used), path, observed)
