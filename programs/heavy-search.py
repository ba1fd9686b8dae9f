"""The written stage of heavy-search.toml."""

from retune.language import Read, State, Write, f32, sqrt, stage


@stage(independent=("beam", "channel"))
def widths(
    z: Read(f32["beam", "channel"]),
    best: Write(f32["beam", "channel"]),
    means: State(f32["beam", "channel", "width=count"]),
    count: int,
):
    """Matches pulses of many widths: the greatest of so many running means, each scaled to the same noise."""
    greatest = z[0]
    for k in range(count):
        width = f32(k + 2)
        means[k] += (z[0] - means[k]) / width
        greatest = max(greatest, means[k] * sqrt(2 * width - 1))
    best[0] = greatest
