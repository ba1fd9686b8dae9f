"""The chains' arithmetic in NumPy, from docs/arithmetic.md alone."""

import numpy as np

f32, f64 = np.float32, np.float64


def fma(a, b, c):
    """Rounds once: the product is exact in f64, and the sum is rounded to odd before it is narrowed."""
    product, c = np.asarray(a, f64) * np.asarray(b, f64), np.asarray(c, f64)
    total = product + c
    part = total - product
    error = (product - (total - part)) + (c - part)
    nudge = (error != 0) & (total.view(np.int64) & 1 == 0)
    return np.where(nudge, np.nextafter(total, np.copysign(np.inf, error)), total).astype(f32)


def channelize(samples, channels, taps):
    """int8 [samples, antennas, 2] to the real and imaginary parts of [spectra, antennas, channels]."""
    n = np.arange(channels * taps) + 0.5
    theta, window = np.pi * (n / channels - taps / 2), np.sin(np.pi * n / len(n))
    g = np.sin(theta) / theta * (window * window)
    h = (g / np.sqrt(np.cumsum(g * g)[-1])).astype(f32).reshape(taps, channels)
    angle = 2 * np.pi * np.arange(channels // 2) / channels
    cosines, sines = np.cos(angle).astype(f32), -np.sin(angle).astype(f32)

    x = samples.reshape(-1, channels, samples.shape[1], 2).transpose(3, 0, 2, 1)
    spectra = x.shape[1] - taps + 1
    p = f32(0)
    for tap in range(taps):
        p = fma(h[tap], x[:, tap : tap + spectra], p)
    bits = channels.bit_length() - 1
    p = p[..., [int(f"{c:0{bits}b}"[::-1], 2) for c in range(channels)]]
    for half in (1 << bit for bit in range(bits)):
        pairs = p.reshape(*p.shape[:3], -1, 2, half)
        a, b = pairs[..., 0, :], pairs[..., 1, :].copy()
        if half <= 2:
            if half == 2:
                b[..., 1] = np.stack([b[1, ..., 1], -b[0, ..., 1]])
            upper, lower = a + b, a - b
        else:
            re, im = cosines[:: channels // (2 * half)], sines[:: channels // (2 * half)]
            upper = np.stack([fma(-im, b[1], fma(re, b[0], a[0])), fma(im, b[0], fma(re, b[1], a[1]))])
            lower = fma(2, a, -upper)
        p = np.stack([upper, lower], axis=-2).reshape(p.shape)
    return p


def correct(x, gains):
    """Gives complex64 [channels, antennas, spectra], whose parts are small integers."""
    re = fma(x[0], gains.real, -(x[1] * gains.imag))
    im = fma(x[0], gains.imag, x[1] * gains.real)
    voltages = np.clip(np.rint(re), -127, 127) + 1j * np.clip(np.rint(im), -127, 127)
    return np.ascontiguousarray(voltages.astype(np.complex64).transpose(2, 1, 0))


def power(weights, voltages):
    """Exact for up to 256 antennas: Y stays below 2**24, and the sum below 2**53."""
    y = (weights @ voltages).view(f32).astype(f64)
    return np.einsum("cbs,cbs->bc", y, y)


def peaks(beams, integrate):
    mean, found = beams[0], np.empty(beams.shape[:2], f32)
    for k, p in enumerate(beams):
        found[k] = np.sqrt(f32(integrate)) * (((p - mean) / np.maximum(mean, f32(1))).max(axis=1) + f32(0))
        mean = mean + (p - mean) / f32(64)
    return found
