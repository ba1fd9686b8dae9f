"""Packed samples and beams of spectra, worked out with NumPy alone."""

import numpy as np


def unpacked(packed, bits, bit_order="big", coding="signed"):
    """The numbers in each row of bytes."""
    digits = np.unpackbits(packed, axis=-1, bitorder=bit_order).reshape(*packed.shape[:-1], -1, bits)
    codes = digits @ (1 << np.arange(bits))[:: -1 if bit_order == "big" else 1]
    levels = 1 << bits
    values = {
        "signed": np.where(codes < levels / 2, codes, codes - levels),
        "offset": codes - levels // 2,
        "odd": 2 * codes - (levels - 1),
    }
    return values[coding].astype(np.int16 if bits > 8 else np.int8)


def random_bytes(*shape, dtype=np.uint8):
    return np.random.default_rng(sum(shape)).integers(0, 256, shape, np.uint8).view(dtype)


def exact_gains(*shape):
    """Sixteenths, whose products with small integers need no rounding."""
    return (np.random.default_rng(1).integers(-20, 20, (*shape, 2)) @ [1, 1j] / 16).astype(np.complex64)


def powers(spectra, gains, weights, integrate):
    """[output, beam, channel], from int8 [spectrum, antenna, pol, channel, 2]."""
    product = spectra @ [1, 1j] * gains
    voltages = product.real.round().clip(-127, 127) + 1j * product.imag.round().clip(-127, 127)
    beams = np.einsum("tapc,cba->tpbc", voltages, weights @ [1, 1j])
    terms = (beams.real**2 + beams.imag**2)[: len(beams) // integrate * integrate]
    return terms.reshape(-1, integrate, *beams.shape[1:]).sum(axis=(1, 2)).astype(np.float32)
