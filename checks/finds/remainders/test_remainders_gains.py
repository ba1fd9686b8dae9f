"""Sound antennas that `solve_gains` leaves out, because it takes a weaker source for noise."""

import numpy as np
import pytest

import retune

CHANNELS, ANTENNAS, SPECTRA = 256, 3, 2048


def zeroed_gains(second, **options):
    """The calibrator is as strong as each antenna's noise. `second` is the amplitude of another source."""
    random = np.random.default_rng(0)

    def noise(antennas):
        return random.normal(size=(CHANNELS, antennas, SPECTRA, 2)) @ [1, 1j]

    def source():
        return np.exp(2j * np.pi * random.random((CHANNELS, ANTENNAS, 1))) * noise(1)

    voltages = 14 * (noise(ANTENNAS) + source() + second * source())
    rows, columns = np.tril_indices(ANTENNAS)
    sums = (voltages @ voltages.conj().transpose(0, 2, 1))[:, rows, columns]
    return (retune.solve_gains(np.stack([sums.real, sums.imag], -1).round(), **options) == 0).mean()


@pytest.mark.open_bug("A92")
def test_a_weaker_source_leaves_three_antennas_their_gains():
    assert zeroed_gains(0.5) == 0


def test_control_with_integrate_or_one_source():
    assert zeroed_gains(0.5, integrate=SPECTRA) == zeroed_gains(0) == 0
