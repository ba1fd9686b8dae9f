"""The written stage of kurtosis.toml."""

from retune.language import Read, Write, cf32, f32, sqrt, stage, u8


@stage(independent=("antenna", "channel"))
def flag(
    voltages: Read(cf32["antenna", "channel"], pop="spectra"),
    clean: Write(cf32["antenna", "channel"], push="spectra"),
    flags: Write(u8["antenna", "channel"]),
    spectra: int,
    sigmas: float = 3.0,
):
    """Blanks a channel whose spectral kurtosis is not that of noise.

    Noise gives 1, a steady transmitter less, and a bursting one more (Nita and Gary, 2010).
    """
    total, squares = f32(0), f32(0)
    for voltage in voltages:
        power = voltage.real**2 + voltage.imag**2
        total += power
        squares += power**2
    kurtosis = (spectra + 1) / (spectra - 1) * (spectra * squares / total**2 - 1)

    # A dead antenna gives NaN, which fails the test and so is flagged too.
    if abs(kurtosis - 1) <= sigmas * 2 / sqrt(spectra):
        for t in range(spectra):
            clean[t] = voltages[t]
    else:
        flags[0] = 1
