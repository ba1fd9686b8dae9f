"""The written stage of reverb.toml."""

from retune.language import Read, State, Write, f32, stage


@stage
def wall(
    sound: Read(f32[...]), reflected: Write(f32[...]), dull: State(f32[...]), feedback: float, damping: float
):
    """Reflects part of the sound, and less of its treble."""
    dull = damping * dull + (1 - damping) * sound[0]
    reflected[0] = feedback * dull
