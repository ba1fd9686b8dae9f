"""The written stage of correlator.toml."""

from retune.language import Read, Write, ci8, ci32, conj, stage


@stage(independent="channel")
def correlate(
    voltages: Read(ci8["antenna", "channel"], pop="spectra"),
    visibilities: Write(ci32["baseline=antenna * (antenna + 1) // 2", "channel"]),
    spectra: int,
):
    """Baselines are in the order of `numpy.tril_indices`."""
    assert spectra * 2 * 127**2 < 2**31, "so long a sum could overflow; integrate fewer spectra"
    baseline = 0
    for a in range(voltages.shape[1]):
        for b in range(a + 1):
            total = ci32(0)
            for t in range(spectra):
                total += ci32(voltages[t, a]) * conj(ci32(voltages[t, b]))
            visibilities[0, baseline] = total
            baseline += 1
