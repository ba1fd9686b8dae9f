"""Finds each antenna's gain from a bright source, and corrects a running array for it."""

from typing import Any

import numpy as np
from numpy.typing import ArrayLike

from retune.cluster import Cluster
from retune.errors import ClusterError
from retune.program import Program
from retune.tokens import Array, Token, conform, find, tokens_by_name

_MAX_ITERATIONS = 200
_TOLERANCE = 1e-6
_WEAKEST = 0.2
"""An antenna is left out if the source stands out from its noise less than this much of what is usual."""
_LEAST_SNR = 3.5
"""Complex noise passes so many times its rms once in 200,000 tries."""
_LEAST_NOISE = 1e-4
"""The smallest part of an antenna's power that counts as its noise, well above the solver's own error."""
_MANY_ANTENNAS = 12
"""With fewer, a second source that passes for noise can hide the first."""
_FEW_ANTENNAS = 5
"""With no more, the fit of one source can take up a second, and leave some antennas no noise at all."""
_FEWEST_SPECTRA = 256
"""However smooth the band, the noise may be that of so few."""


def calibrate(
    cluster: Cluster,
    token: Token | str,
    *,
    integrate: int,
    every: int | None = None,
    response: ArrayLike = 1,
    name: str = "calibration",
    input: str = "antennas",
    table: str = "gains",
    unpack: dict[str, Any] | None = None,
    **channelize: Any,
) -> tuple[Array, int]:
    """Correlates a running array's input in a guest, solves for its gains, and sets its live table of gains.

    Returns the gains and the position from which they apply. It waits for `every` spectra of new input.

    Args:
        token: The type of the input, such as "ci8[antenna=512]".
        integrate: As for the stage `correlate`, and so is `every`.
        response: As for `solve_gains`.
        name: The guest's name. A run has each name once.
        unpack: The arguments of the running program's `unpack`, if it has one.
        channelize: The arguments of its `channelize`, such as `channels` and `taps`, if it has one.
    """
    # With a filter bank of its own, the guest does not depend on the gains in force, and leaves the host's
    # stages fused.
    guest = Program()
    samples = guest.input(input, token)
    samples = guest.stage("unpack", samples, **unpack) if unpack else samples
    if channelize:
        spectra = guest.stage("channelize", samples, **channelize)
    else:
        spectra = guest.stage("transpose", samples, axes=["antenna", "channel"])
    voltages = guest.stage("correct", spectra)
    every = integrate if every is None else every
    guest.output("visibilities", guest.stage("correlate", voltages, integrate=integrate, every=every))
    response = _for_each_channel(response, guest.tables["correct.gains"].shape)
    # Check the table now, since the guest uses up its name and may take long.
    _, tables = cluster._client.tables()
    conform(
        np.ones(response.shape, np.complex64),
        find(tokens_by_name(tables), table, "table"),
        table,
        stream=False,
    )

    [output] = cluster.add(guest, name, best_effort=True).outputs
    try:
        visibilities = next(cluster.read(output, best_effort=True), None)
        if visibilities is None:
            raise ClusterError(f"the input ended before {every} more spectra, so the gains are unchanged")
    finally:
        cluster.remove(name, discard_unread=True)
    gains = solve_gains(visibilities[-1], response, integrate=integrate)
    return gains, cluster.set_table(table, gains)


def solve_gains(visibilities: ArrayLike, response: ArrayLike = 1, *, integrate: int | None = None) -> Array:
    """The table for `correct` that makes all antennas alike, as complex64 [antennas, channels].

    One source must outshine all others. In each channel the median gain has modulus 1, and the first working
    antenna keeps its phase. An antenna or a channel that hardly sees the source gets 0.

    Args:
        visibilities: One output of `correlate`, as integers [channels, baselines, 2], taken with gains of 1.
        response: What perfect antennas would receive from the source, as complex [antennas] or
            [antennas, channels]. The default is a source that reaches all of them in phase.
        integrate: How many spectra were summed, which gives the noise. Without it, all that one source does not
            explain counts as noise. With under 12 antennas that may be a weaker source, so `integrate` is needed
            if the noise would take a gain away.
    """
    sums = np.asarray(visibilities)
    antennas = int(np.sqrt(2 * sums.shape[1])) if sums.ndim == 3 else 0
    if antennas < 3 or sums.shape[1:] != (antennas * (antennas + 1) // 2, 2):
        raise ValueError(f"expected [channels, baselines, 2] for three antennas or more, not {sums.shape}")
    if not np.isfinite(sums).all():
        raise ValueError("the visibilities must be finite")
    if integrate is not None and integrate < 1:
        raise ValueError(f"`integrate` must be 1 or more, not {integrate}")
    expected = _for_each_channel(response, (antennas, len(sums)))

    gains, lower = np.zeros(expected.shape, np.complex64), np.tril_indices(antennas)
    powers = sums[:, lower[0] == lower[1], 0].astype(float)
    refuse_doubt = integrate is None and bool(((powers > 0).sum(axis=1) < _MANY_ANTENNAS).all())
    most_noise = _most_noise(powers)
    for channel, baselines in enumerate(sums):
        matrix = np.zeros((antennas, antennas), complex)
        matrix[lower] = baselines[:, 0] + 1j * baselines[:, 1]
        seen = _source_voltages(matrix + np.tril(matrix, -1).conj().T, integrate, most_noise, refuse_doubt)
        if (works := seen != 0).any():
            gain = expected[works, channel] / seen[works]
            gains[works, channel] = gain / np.median(np.abs(gain)) * np.exp(-1j * np.angle(gain[0]))
    if not gains.any():
        raise ValueError("no two antennas have any signal in common")
    return gains


def _for_each_channel(response: ArrayLike, shape: tuple[int, ...]) -> Array:
    values = np.asarray(response, complex)
    if values.shape != shape[: values.ndim] or not (np.isfinite(values).all() and values.all()):
        raise ValueError(f"`response` must be finite, nowhere zero, and of shape {shape[:1]} or {shape}")
    return np.broadcast_to(values[:, None] if values.ndim == 1 else values, shape)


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


def _source_voltages(matrix: Array, integrate: int | None, most_noise: float, refuse_doubt: bool) -> Array:
    """How the brightest source reaches each antenna, up to a factor, from one channel's correlation matrix.

    That is the leading eigenvector, found by power iteration. The measured diagonal is mostly receiver noise,
    so each round replaces it with what the source alone would give.
    """
    levels = np.sqrt(matrix.diagonal().real.clip(min=1))
    coherence = matrix / np.outer(levels, levels)
    np.fill_diagonal(coherence, 0)
    vector = coherence[:, np.linalg.norm(coherence, axis=0).argmax()].copy()
    if not vector.any():
        return np.zeros(len(matrix), complex)
    for _ in range(_MAX_ITERATIONS):
        product = coherence @ vector
        eigenvalue = np.linalg.norm(product)
        previous, vector = vector, product / eigenvalue
        np.fill_diagonal(coherence, eigenvalue * np.abs(vector) ** 2)
        if np.linalg.norm(vector - previous) < _TOLERANCE:
            break
    # The source's part of the power cannot pass 1, so a bright source is compared with the rest, the noise.
    source = eigenvalue * np.abs(vector) ** 2
    strength = np.sqrt(source / (1 - source).clip(min=_LEAST_NOISE))
    noise = integrate**-0.5 if integrate else _unexplained(coherence, vector, float(eigenvalue), most_noise)
    shared = coherence @ vector - coherence.diagonal() * vector
    # Without `integrate`, more noise than that of so few spectra is probably a second source.
    spectra = integrate or max(_FEWEST_SPECTRA, max(noise, _TOLERANCE) ** -2)
    sees = _is_detected(vector, shared, noise)
    # A weak antenna can look blind too, so that alone takes no gain away.
    is_doubted = _is_blind(vector, shared, spectra) & (np.count_nonzero(vector) >= _MANY_ANTENNAS)
    works = _is_strong(strength * sees, is_doubted)
    if refuse_doubt and (works != _is_strong(strength)).any():
        raise ValueError("so few antennas cannot tell noise from a faint source; give `integrate`")
    if np.count_nonzero(vector) <= _FEW_ANTENNAS and works.any() and (sees & ~works).any():
        bound = noise if integrate else most_noise
        works = works | _is_strong_beside_another_source(coherence, source * sees, bound)
    voltages = np.where(works, vector * np.sqrt(eigenvalue), 0)
    if np.count_nonzero(works) == 2:
        # One baseline gives only the product of their amplitudes, so take both antennas to be equally sensitive.
        baseline = coherence[np.ix_(works, works)][1, 0]
        voltages[works] = np.sqrt(abs(baseline)) * np.exp([0, 1j * np.angle(baseline)])
    elif 3 <= np.count_nonzero(works) < _MANY_ANTENNAS:
        voltages[works] = _refined(coherence[np.ix_(works, works)], voltages[works])
    return np.asarray(voltages * levels)


def _refined(coherence: Array, voltages: Array) -> Array:
    """Gauss-Newton steps on the amplitudes. Power iteration settles those slowly if one of a few antennas is the best by far."""
    np.fill_diagonal(coherence, 0)
    for _ in range(_MAX_ITERATIONS):
        phases, amplitudes = np.exp(1j * np.angle(coherence @ voltages)), np.abs(voltages)
        others = amplitudes @ amplitudes - amplitudes**2
        slope = (phases.conj() * (coherence @ (phases * amplitudes))).real - amplitudes * others
        curvature = np.outer(amplitudes, amplitudes) + np.diag(others - amplitudes**2)
        step = np.linalg.lstsq(curvature, slope, rcond=None)[0]
        # No amplitude may fall by more than half at once, or stand for more than all of its antenna's power.
        room = np.where(step > 0, (1 - amplitudes).clip(min=0), amplitudes / 2)
        step *= min(1, (room / np.abs(step).clip(min=_TOLERANCE**2)).min())
        previous, voltages = voltages, phases * (amplitudes + step)
        if np.linalg.norm(voltages - previous) < _TOLERANCE:
            break
    return voltages


def _is_strong(strength: Array, is_doubted: ArrayLike = False) -> Array:
    """Doubted antennas have no say in what is usual, since they may be the majority."""
    if np.count_nonzero(strength) < 2:
        return np.zeros(len(strength), bool)
    trusted = np.where(is_doubted, 0, strength)
    usual = trusted if trusted.any() else strength
    return np.asarray(strength >= _WEAKEST * np.median(usual[usual > 0]))


def _is_strong_beside_another_source(coherence: Array, source: Array, noise: float) -> Array:
    """Which antennas are strong against their own noise, of those whose other power is mostly a second source.

    A fit of one source to a few antennas puts a second one down as the noise of only some of them. But an antenna's
    own noise is at most the power that the others cannot predict, which is 1 over the inverse matrix's diagonal.
    `noise` bounds that of a coherence.
    """
    measured = coherence.copy()
    np.fill_diagonal(measured, 1)
    values, vectors = np.linalg.eigh(measured)
    own = 1 / (np.abs(vectors) ** 2 @ (1 / values.clip(min=_LEAST_NOISE)))
    # In few spectra, the others also predict a part of its own noise by chance.
    least_left = max(0, 1 - np.count_nonzero(measured[np.argmax(source)]) * noise**2 - _LEAST_SNR * noise)
    is_shared = own < least_left * (1 - source) / 2
    # These are lower bounds, and their median may be a loose one, so each is compared with the best.
    strength = np.sqrt(source / own)
    return np.asarray(is_shared & (strength > _WEAKEST * strength.max()))


def _unexplained(coherence: Array, vector: Array, eigenvalue: float, most_noise: float) -> float:
    """The noise of a coherence, from what one source does not explain."""
    antennas = int(np.count_nonzero(vector))
    residual = coherence - eigenvalue * np.outer(vector, vector.conj())
    freedom = max(1, antennas * (antennas - 3) + 1)
    noise = float(np.linalg.norm(residual) / freedom**0.5)
    return min(_widened(noise, freedom), most_noise) if antennas < _MANY_ANTENNAS else noise


def _is_detected(vector: Array, shared: Array, noise: float) -> Array:
    """Which antennas have more in common with the others than they would if there were no source."""
    # The eigenvalues of noise reach 2 * sqrt(antennas) times its rms, by Wigner's semicircle law.
    has_source = np.vdot(vector, shared).real > (2 * np.sqrt(np.count_nonzero(vector)) + _LEAST_SNR) * noise
    return np.asarray(has_source & (np.abs(shared) > _LEAST_SNR * noise))


def _is_blind(vector: Array, shared: Array, spectra: float) -> Array:
    """Which antennas are no more like the beam of the others than their own noise would be by chance.

    None counts as blind if the source is so faint that sound antennas would too.
    """
    own = (vector.conj() * shared).real
    beam_power = 1 - np.abs(vector) ** 2 + own.sum() - 2 * own
    likeness = (np.abs(shared) ** 2 / beam_power.clip(min=_LEAST_NOISE)).clip(max=1 - _LEAST_NOISE)
    snr = np.sqrt(spectra * likeness / (1 - likeness))
    sees = snr > _LEAST_SNR
    return np.asarray(~sees & (sees.any() and np.median(snr[sees]) > 2 * _LEAST_SNR))
