"""The written stage of tone.toml."""

from retune.language import Write, f32, firing, sin, stage, tau


def organ(phase):
    return 0.6 * sin(phase) + 0.3 * sin(2 * phase) + 0.1 * sin(4 * phase)


WAVE = [f32(organ(tau * i / 1024)) for i in range(1024)]


@stage
def tone(sound: Write(f32), pitch: float):
    """Reads one cycle from a table, which is computed when the program is checked."""
    sound[0] = WAVE[int(firing() * pitch * 1024 / 48000) & 1023]
