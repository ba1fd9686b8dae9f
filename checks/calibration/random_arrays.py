"""Counts the mistakes of `solve_gains` on seeded arrays whose truth is known. Usage: random_arrays.py SEED ARRAYS

To compare two releases, run it with each one's Python package and the same seed.
"""

import sys
import time
from collections import Counter

import numpy as np

import retune
from retune.tokens import Array

SKIES = ["faint", "bright", "few, second source", "few, second source, narrow band", "few, one noisy"]


def measure(rng: np.random.Generator, sky: Array, noise: Array, spectra: int) -> Array:
    """The sums of so many spectra, drawn by Bartlett's decomposition if they outnumber the sources of noise."""
    mixing = np.hstack([sky, np.diag(noise)])
    size = mixing.shape[1]
    draws = rng.normal(size=(size, min(size, spectra), 2)) @ [1, 1j] / 2**0.5
    if spectra > size:
        draws = np.tril(draws, -1) + np.diag(np.sqrt(rng.gamma(spectra - np.arange(size))))
    voltages = mixing @ draws
    sums = 200 * (voltages @ voltages.conj().T)[np.tril_indices(len(noise))]
    return np.stack([sums.real, sums.imag], axis=-1).round().astype(np.int64)


def draw(rng: np.random.Generator, sky: str) -> tuple[Array, int, Array, Array, Array]:
    """The visibilities and their spectra, and each antenna's true gains, view of the source and noise."""
    is_few = sky.startswith("few")
    count = int(rng.integers(3, 6) if is_few else rng.choice([6, 8, 12, 16, 32, 64, 128, 256]))
    spectra = int(rng.choice([1024, 4096] if is_few else [64, 256, 1024, 4096]))
    seen, noise, second = np.ones(count), np.ones(count), 0.0
    if is_few:
        star = 5 * 6 ** rng.random()
        if "noisy" in sky:
            noise[rng.integers(count)] = 10 * 3 ** rng.random()
        else:
            second = rng.uniform(0.2, 0.5)
    else:
        star = (4 * 3 ** rng.random() if sky == "faint" else 12 * 20 ** rng.random()) / spectra**0.5
        seen[rng.permutation(count)[: min(count - 3, int(count * rng.choice([0, 0.25, 0.65])))]] = 0
        second = rng.choice([0, 0, 0.3])
    band = np.linspace(0, 0.05 if "narrow" in sky else 3, 32 if is_few else 2)
    turns = rng.random((count, 1)) + rng.random((count, 1)) * band
    true = rng.uniform(0.7, 1.4, (count, 1)) * np.exp(2j * np.pi * rng.random(turns.shape))
    sources = np.stack([np.ones(turns.shape), second * np.exp(2j * np.pi * turns)], axis=-1)
    skies = (true * star * seen[:, None])[..., None] * sources
    sums = [measure(rng, skies[:, it], noise * np.abs(true[:, it]), spectra) for it in range(len(band))]
    return np.array(sums), spectra, true, seen, noise


def report(rng: np.random.Generator, sky: str, arrays: int) -> None:
    counts, shares, seconds = Counter[str](), [], 0.0
    for _ in range(arrays):
        sums, spectra, true, seen, noise = draw(rng, sky)
        is_sound, began = (seen > 0) & (noise == 1), time.process_time()
        try:
            gains = retune.solve_gains(sums, integrate=spectra)
        except ValueError:
            counts["refused"] += 1
            continue
        seconds += time.process_time() - began
        counts["sound"] += gains[is_sound].size
        counts["sound with 0"] += int(np.count_nonzero(gains[is_sound] == 0))
        counts["bad"] += gains[~is_sound].size
        counts["bad with a gain"] += int(np.count_nonzero(gains[~is_sound]))
        weights = gains * true
        ratios = np.abs(seen @ weights) ** 2 / (noise**2 @ np.abs(weights) ** 2).clip(min=1e-30)
        shares += list(ratios / is_sound.sum())
    print(
        f"{sky}: {dict(counts)}; the beam has {np.mean(shares):.0%} of its ideal; {seconds:.1f} s", flush=True
    )


if __name__ == "__main__":
    generator = np.random.default_rng(int(sys.argv[1]))
    for kind in SKIES:
        report(generator, kind, int(sys.argv[2]))
