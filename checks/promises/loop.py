"""The written stages of loop.toml. They are all in wrapping integers, so any slip shows for ever after."""

from retune.language import Read, State, Table, Write, stage, u32


@stage(independent="lane")
def stir(
    fresh: Read(u32["lane"]),
    back: Read(u32["lane"]),
    key: Table(u32["lane"]),
    stirred: Write(u32["lane"]),
    total: State(u32["lane"]),
):
    total = total + fresh[0] * key + back[0]
    stirred[0] = total ^ (total >> 13)


@stage(independent="lane")
def triple(x: Read(u32["lane"]), y: Write(u32["lane"])):
    y[0] = x[0] * 3


@stage(independent="lane")
def add_up(x: Read(u32["lane"], pop=1000), y: Write(u32["lane"])):
    total = u32(0)
    for t in range(1000):
        total += x[t]
    y[0] = total
