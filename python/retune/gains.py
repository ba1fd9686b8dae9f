"""Solves for each antenna's gain from the visibilities of a bright source.

One test decides which antennas count. Each is regressed on beams that are made from other antennas alone. That gives
its significance, whose law is known if it is blind, and its own noise, which is the power that no beam predicts.

A *coherence* is a correlation matrix that is scaled to have ones on its diagonal.
"""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import ArrayLike

from retune.tokens import Array
from retune.transmitters import taken_by_transmitters

_FALSE_SHARE = 0.01
"""On average, at most this part of the antennas that pass the test are blind."""
_FALSE_CHANNEL = 1e-6
"""The chance that a channel of noise passes for one with a source."""
_FALSE_BASELINE = 1e-8
"""An antenna's source is beyond doubt if noise would give any baseline as much only with this chance."""
_WEAKEST = 0.2
"""An antenna is left out if the source stands out from its noise less than this much of what is usual."""
_LEAST_NOISE = 1e-4
"""The smallest part of an antenna's power that counts as its noise, well above the solver's own error."""
_GROUPS = 8
"""The antennas of one group are tested against the beams of all the other groups."""
_BEAMS = 4
"""So many sources can be told from an antenna's own noise."""
_FEW_ANTENNAS = 5
"""With no more, the others may be unable to form a beam on a second source."""
_MANY_ANTENNAS = 12
"""With fewer, the noise cannot be told from a second source unless the number of spectra is known."""
_LEAST_STRONG_SHARE = 0.05
"""An antenna that is strong in this part of the channels is not noisy."""
_FEWEST_SPECTRA = 256
"""However smooth the band, the noise may be that of so few."""
_MAX_ITERATIONS = 200
_SUBSPACE_ITERATIONS = 13
_SUBSPACE_TOLERANCE = 1e-3
_TOLERANCE = 1e-7


class Solution(NamedTuple):
    """Both arrays are [antennas, channels]."""

    gains: Array
    significance: Array
    """The source's amplitude in each antenna, over the noise of that measurement. Noise alone gives about 1."""


class _Channel(NamedTuple):
    """What one channel shows of each antenna."""

    voltages: Array
    """Of the source, as a part of the antenna's own level. They are 0 where it is not detected."""
    significance: Array
    shared: Array
    """The power that the others predict, of whatever source, over the antenna's own noise."""
    is_strong: Array
    is_doubtful: Array
    """It is not strong, but would be if what the others cannot predict were a second source."""
    is_ambiguous: Array
    """It is doubtful, and a second source shows, or could not show."""


def solve_gains(
    visibilities: ArrayLike,
    response: ArrayLike = 1,
    *,
    integrate: int | None = None,
    leave_out: Sequence[int] = (),
) -> Array:
    """The gains of `fit_gains` alone, which has the same arguments."""
    return fit_gains(visibilities, response, integrate=integrate, leave_out=leave_out).gains


def fit_gains(
    visibilities: ArrayLike,
    response: ArrayLike = 1,
    *,
    integrate: int | None = None,
    leave_out: Sequence[int] = (),
) -> Solution:
    """The table for `correct` that makes all antennas alike, as complex64, and the significance of each gain.

    One source must outshine all others. In each channel the median gain has modulus 1, and the first working
    antenna keeps its phase. An antenna or a channel that hardly sees the source gets 0, and so does a channel that
    a transmitter has taken. It raises `ValueError` if the visibilities cannot show whether an antenna works.

    Args:
        visibilities: One output of `correlate`, as integers [channels, baselines, 2], taken with gains of 1.
        response: What perfect antennas would receive from the source, as complex [antennas] or
            [antennas, channels]. The default is a source that reaches all of them in phase.
        integrate: How many spectra were summed, which gives the noise. Without it the noise is estimated. With
            under 12 antennas that estimate may be a weaker source, so `integrate` is needed if it would take a
            gain away.
        leave_out: The numbers of antennas that get 0, and have no part in the solution.
    """
    return fit_band(visibilities, response, integrate, leave_out)[0]


def fit_band(
    visibilities: ArrayLike, response: ArrayLike, integrate: int | None, leave_out: Sequence[int]
) -> tuple[Solution, Array]:
    """What `fit_gains` gives, and for each channel whether a transmitter has taken it."""
    sums = np.asarray(visibilities)
    antennas = int(np.sqrt(2 * sums.shape[1])) if sums.ndim == 3 else 0
    if antennas < 3 or sums.shape[1:] != (antennas * (antennas + 1) // 2, 2):
        raise ValueError(f"expected [channels, baselines, 2] for three antennas or more, not {sums.shape}")
    if not np.isfinite(sums).all():
        raise ValueError("the visibilities must be finite")
    if integrate is not None and integrate < 1:
        raise ValueError(f"`integrate` must be 1 or more, not {integrate}")
    expected = for_each_channel(response, (antennas, len(sums)))
    powers = sums[:, np.equal(*np.tril_indices(antennas)), 0].clip(min=0) * in_use(leave_out, antennas)
    levels = np.sqrt(powers, dtype=float).T

    found = _judge_band(sums, levels, integrate)
    gains, shared = np.zeros(expected.shape, np.complex64), np.zeros(len(sums))
    for channel, works in enumerate(_working(found).T):
        if np.count_nonzero(works) < 2:
            continue
        voltages = found.voltages[works, channel]
        if np.count_nonzero(found.voltages[:, channel]) > len(voltages):
            voltages = _fit_source(_coherence(sums[channel], levels[:, channel] * works))
        gain = expected[works, channel] / (voltages * levels[works, channel])
        gains[works, channel] = gain / np.median(np.abs(gain)) * np.exp(-1j * np.angle(gain[0]))
        shared[channel] = np.median(found.shared[works, channel])
    if not gains.any():
        raise ValueError("no two antennas have any signal in common")
    taken = taken_by_transmitters(gains, shared)
    gains[:, taken] = 0
    return Solution(gains, found.significance), taken


def for_each_channel(response: ArrayLike, shape: tuple[int, ...]) -> Array:
    """Checks `response`, and gives it the shape of the gains."""
    values = np.asarray(response, complex)
    if values.shape != shape[: values.ndim] or not (np.isfinite(values).all() and values.all()):
        raise ValueError(f"`response` must be finite, nowhere zero, and of shape {shape[:1]} or {shape}")
    return np.broadcast_to(values[:, None] if values.ndim == 1 else values, shape)


def in_use(leave_out: Sequence[int], antennas: int) -> Array:
    """Checks `leave_out`, and says of each antenna whether it remains."""
    numbers = np.asarray(leave_out)
    if numbers.size and (numbers.dtype.kind not in "iu" or numbers.min() < 0 or numbers.max() >= antennas):
        raise ValueError(
            f"`leave_out` must list numbers of antennas, from 0 to {antennas - 1}, not {leave_out!r}"
        )
    remains = ~np.isin(np.arange(antennas), numbers)
    if np.count_nonzero(remains) < 2:
        raise ValueError("`leave_out` must leave two antennas or more")
    return remains


def _coherence(baselines: Array, levels: Array) -> Array:
    """That of the antennas whose level is not 0."""
    matrix, used = np.zeros((len(levels), len(levels)), complex), np.flatnonzero(levels)
    matrix[np.tri(len(levels), dtype=bool)] = baselines @ [1, 1j]
    matrix = matrix[np.ix_(used, used)] / np.outer(levels[used], levels[used])
    return np.asarray(matrix + np.tril(matrix, -1).conj().T)


def _judge_band(sums: Array, levels: Array, integrate: int | None) -> _Channel:
    """The findings of all channels, each as [antennas, channels]."""
    found = _Channel(
        np.zeros(levels.shape, complex), *np.zeros((2, *levels.shape)), *np.zeros((3, *levels.shape), bool)
    )
    most_noise = _most_noise(levels.T**2)
    needs_integrate = integrate is None and (np.count_nonzero(levels, axis=0) < _MANY_ANTENNAS).all()
    for channel, is_live in enumerate(levels.T > 0):
        if np.count_nonzero(is_live) < 2:
            continue
        coherence, live = _coherence(sums[channel], levels[:, channel]), levels[is_live, channel]
        here = _judge(coherence, live, integrate or _apparent_spectra(coherence, most_noise))
        if needs_integrate and (here.is_strong != _judge(coherence, live, 1e12).is_strong).any():
            raise ValueError("so few antennas cannot tell noise from a faint source; give `integrate`")
        for table, values in zip(found, here, strict=True):
            table[is_live, channel] = values
    return found


def _working(found: _Channel) -> Array:
    """Which antennas get a gain in each channel.

    In one channel, a second source can give exactly the visibilities of a noisy antenna. But noise stays with an
    antenna across the band, whereas the source's phase turns, so that the others can tell it apart elsewhere.
    """
    is_sound = found.is_strong.mean(axis=1) >= _LEAST_STRONG_SHARE
    if unknown := np.flatnonzero(~is_sound & found.is_ambiguous.any(axis=1)).tolist():
        raise ValueError(
            f"cannot tell a second source from noise in antennas {unknown}; if they are noisy, give "
            f"`leave_out={unknown}`, and otherwise calibrate on a source that stands alone"
        )
    return np.asarray(found.is_strong | found.is_doubtful & is_sound[:, None])


def _judge(coherence: Array, levels: Array, spectra: float) -> _Channel:
    regressions = _regress(coherence), _regress_on_best_antenna(coherence)
    source, own = max(regressions, key=lambda it: _count_beyond_doubt(it[0] / it[1], spectra))
    sees, voltages = _is_detected(source / own, spectra), np.zeros(len(own), complex)
    significance, shared = np.sqrt(spectra * source / own), (1 - own) / own
    if not sees.any():
        return _Channel(voltages, significance, shared, sees, sees, sees)
    voltages[sees] = _fit_source(coherence[np.ix_(sees, sees)])
    strength, amplitude = np.abs(voltages) / np.sqrt(own), np.abs(voltages) * levels
    is_strong = strength >= _WEAKEST * np.median(strength[sees])
    # A second source is the fainter, so it leaves the first most of the power, and it does not lower an amplitude.
    is_plausible = (source > 1 / 3) & (amplitude >= _WEAKEST * np.median(amplitude[sees]))
    is_doubtful = ~is_strong & is_plausible & (np.count_nonzero(sees) <= _FEW_ANTENNAS)
    # With one source, the three fainter beams predict so much less often than `_FALSE_CHANNEL`.
    shows_second = spectra * (1 - source - own) / own > -1.5 * np.log(_FALSE_CHANNEL)
    is_ambiguous = is_doubtful & (shows_second | (np.count_nonzero(sees) == 3))
    return _Channel(voltages, significance, shared, is_strong, is_doubtful, is_ambiguous)


def _regress(coherence: Array) -> tuple[Array, Array]:
    """The parts of each antenna's power that the others' brightest beam predicts, and that none of their beams does."""
    antennas = np.arange(len(coherence))
    groups = antennas % _GROUPS
    beams = _brightest_beams(coherence, groups != np.unique(groups)[:, None])
    shared = _times(coherence, beams)
    powers = (beams.conj() * shared).sum(axis=1).real.clip(min=_LEAST_NOISE)
    parts = np.abs(shared[groups, antennas]) ** 2 / powers[groups]
    return parts[:, -1], (1 - parts.sum(axis=1)).clip(min=_LEAST_NOISE)


def _regress_on_best_antenna(coherence: Array) -> tuple[Array, Array]:
    """The same, with one antenna of the strongest baseline as the only beam. That one is regressed on the other.

    The other groups form no beam on the source unless two of their antennas see it, and then this finds more.
    """
    shared = np.abs(coherence - np.eye(len(coherence))) ** 2
    best = shared.max(axis=1).argmax()
    source = shared[best]
    source[best] = source.max()
    return source, (1 - source).clip(min=_LEAST_NOISE)


def _count_beyond_doubt(ratios: Array, spectra: float) -> int:
    return int(np.count_nonzero(_chances(ratios, spectra) < _FALSE_BASELINE / len(ratios) ** 2))


def _brightest_beams(coherence: Array, members: ArrayLike = True) -> Array:
    """The leading eigenvectors of each set of antennas, as [sets, antennas, beams] with the brightest last.

    `members` is [sets, antennas], and by default one set of all. A beam has no weight outside its set.
    """
    count = len(coherence)
    masks = (np.atleast_2d(members) & np.ones(count, bool))[:, :, None]
    if count <= 8 * _BEAMS:
        matrices = np.where(masks & masks.swapaxes(1, 2), coherence, -np.eye(count))
        return np.asarray(masks * np.linalg.eigh(matrices)[1][..., -_BEAMS:])
    # Subspace iteration. Without the diagonal, which is mostly noise, faint sources stand out sooner.
    baselines = coherence.astype(np.complex64)
    np.fill_diagonal(baselines, 0)
    starts = (masks[..., 0] @ np.abs(baselines) ** 2 * masks[..., 0]).argsort()[:, : -_BEAMS - 1 : -1]
    product, sizes = masks * baselines.T[starts].swapaxes(1, 2), np.zeros(1)
    for _ in range(_SUBSPACE_ITERATIONS):
        basis, triangle = np.linalg.qr(product)
        product = masks * _times(baselines, basis)
        previous, sizes = sizes, np.abs(triangle.diagonal(0, 1, 2))
        if np.abs(sizes - previous).max() < _SUBSPACE_TOLERANCE * sizes.max():
            break
    turns = np.linalg.eigh(basis.conj().swapaxes(1, 2) @ product)[1]
    return np.asarray(masks * (basis @ turns), complex)


def _times(matrix: Array, beams: Array) -> Array:
    """`matrix @ beams` in one pass over the matrix."""
    return np.tensordot(matrix, beams, (1, 1)).swapaxes(0, 1)


def _chances(ratios: Array, spectra: float) -> Array:
    """That a blind antenna has such a ratio of source to noise, which follows Fisher's F."""
    return np.asarray(np.exp(-max(spectra - min(_BEAMS, len(ratios) - 1), 0) * np.log1p(ratios)))


def _is_detected(ratios: Array, spectra: float) -> Array:
    """Benjamini and Hochberg's rule."""
    count, chances = len(ratios), _chances(ratios, spectra)
    ranked = np.sort(chances)
    passing = np.flatnonzero(ranked <= _FALSE_SHARE * np.arange(1, count + 1) / count)
    if ranked[0] > _FALSE_CHANNEL / count or len(passing) < 2:
        return np.zeros(count, bool)
    return np.asarray(chances <= ranked[passing[-1]])


def _fit_source(coherence: Array) -> Array:
    """The voltages of one source that best explain all baselines, by Salvini and Wijnholds's StEFCal.

    One baseline gives only the product of two amplitudes, so two antennas are taken to be equally sensitive.
    """
    baselines = coherence - np.eye(len(coherence))
    vector = _brightest_beams(coherence)[0, :, -1]
    voltages = vector * max(float(np.vdot(vector, baselines @ vector).real), _TOLERANCE**2) ** 0.5
    for _ in range(_MAX_ITERATIONS):
        others = (np.vdot(voltages, voltages).real - np.abs(voltages) ** 2).clip(min=_TOLERANCE**2)
        previous, voltages = voltages, (voltages + baselines @ voltages / others) / 2
        voltages /= np.abs(voltages).clip(min=1)
        if np.linalg.norm(voltages - previous) < _TOLERANCE:
            break
    return _refined(baselines, voltages) if 3 <= len(baselines) < _MANY_ANTENNAS else voltages


def _refined(baselines: Array, voltages: Array) -> Array:
    """Gauss-Newton steps on the amplitudes. StEFCal settles those slowly if one of a few antennas is the best by far."""
    for _ in range(_MAX_ITERATIONS):
        phases, amplitudes = np.exp(1j * np.angle(baselines @ voltages)), np.abs(voltages)
        others = amplitudes @ amplitudes - amplitudes**2
        slope = (phases.conj() * (baselines @ (phases * amplitudes))).real - amplitudes * others
        curvature = np.outer(amplitudes, amplitudes) + np.diag(others - amplitudes**2)
        step = np.linalg.lstsq(curvature, slope, rcond=None)[0]
        # No amplitude may fall by more than half at once, or stand for more than all of its antenna's power.
        room = np.where(step > 0, (1 - amplitudes).clip(min=0), amplitudes / 2)
        step *= min(1, (room / np.abs(step).clip(min=_TOLERANCE**2)).min())
        previous, voltages = voltages, phases * (amplitudes + step)
        if np.linalg.norm(voltages - previous) < _TOLERANCE:
            break
    return voltages


def _apparent_spectra(coherence: Array, most_noise: float) -> float:
    """The number of spectra whose noise would leave as much of the baselines unexplained."""
    count = len(coherence)
    baselines, is_baseline = coherence - np.eye(count), ~np.eye(count, dtype=bool)
    if count < _MANY_ANTENNAS:
        voltages, freedom = _fit_source(coherence), max(1, count * (count - 3) + 1)
        residual = np.linalg.norm((baselines - np.outer(voltages, voltages.conj()))[is_baseline])
        noise = min(_widened(residual / freedom**0.5, freedom), most_noise)
    else:
        beams = _brightest_beams(coherence)[0, :, -2:]
        sources = beams @ (beams.conj().T @ baselines @ beams) @ beams.conj().T
        noise = float(np.linalg.norm((baselines - sources)[is_baseline])) / (count - 4)
    return max(noise, 1e-6) ** -2


def _most_noise(powers: Array) -> float:
    """A bound on the noise of a coherence, since an antenna's power scatters by at least as much between channels."""
    both = (powers[1:] > 0) & (powers[:-1] > 0)
    freedom = int(both.any(axis=1).sum())
    if not freedom:
        return np.inf
    # The median difference of two normal values is 0.95 of their rms, and ignores transmitters and the band's edges.
    scatter = np.median(np.abs(np.log(powers[1:][both] / powers[:-1][both]))) / 0.95
    return float(max(_widened(float(scatter), freedom), _FEWEST_SPECTRA**-0.5))


def _widened(noise: float, freedom: int) -> float:
    """With few degrees of freedom, an estimate can be small by chance. This makes that rare."""
    return float(noise * 1000 ** (1 / freedom))
