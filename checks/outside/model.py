"""The programs, what is sent to them, and what must come back. All is in wrapping integers, so any slip shows."""

import functools

import numpy as np

FRAME, OVER, DELAY = 4096, 100, 9001
UNSUMMED = ("who", "wide")

# `turns` sets the cost of a token. The model does all the turns in one step.
STAGE = """from retune.language import Read, Table, Write, stage, u32
@stage(independent="lane")
def keyed(x: Read(u32["lane"]), key: Table(u32["lane"]), y: Write(u32["lane"]), turns: int = 1):
    value = x[0] * key
    for turn in range(turns):
        value = value * 69069 + 1
    y[0] = value
"""

TOIL = """from retune.language import Read, Write, stage, u32
@stage(independent="lane")
def toil(x: Read(u32["lane"]), y: Write(u32["lane"]), turns: int = 1):
    value = x[0] * 3
    for turn in range(turns):
        value = value * 69069 + 1
    y[0] = value
"""
SLOW_TURNS = 3_000_000

STIR = f"""from retune.language import Read, State, Write, stage, u32
@stage(independent="lane")
def mix(fresh: Read(u32["lane"]), back: Read(u32["lane"]), y: Write(u32["lane"]), total: State(u32["lane"])):
    total = total + fresh[0] + back[0]
    y[0] = total ^ (total >> 13)
@stage(independent="lane")
def loop(x: Read(u32["lane"], pop={OVER}), y: Write(u32["lane"])):
    total = u32(0)
    for t in range({OVER}):
        total += x[t]
    y[0] = total
"""

# A guest reads one stream of sums. Only `scale` has no state, and `slow` costs several times what the nodes can compute.
GUESTS = {
    "accumulate": (
        'out = { kind = "accumulate", from = "feed", overflow = "wrap" }',
        lambda tokens: np.cumsum(tokens, axis=0, dtype=np.uint32),
    ),
    "scale": ('out = { kind = "scale", from = "feed", by = 5, overflow = "wrap" }', lambda tokens: tokens * np.uint32(5)),
    "slow": (
        f'toil = {{ kind = "toil.py", from = "feed", turns = {SLOW_TURNS} }}\n'
        'out = { kind = "accumulate", from = "toil", overflow = "wrap" }',
        lambda tokens: np.cumsum(toiled(tokens, SLOW_TURNS), axis=0, dtype=np.uint32),
    ),
}


@functools.cache
def in_one_step(turns):
    """The factor and the offset that so many turns come to."""
    factor, offset = 1, 0
    for _ in range(turns):
        factor, offset = factor * 69069 % 2**32, (offset * 69069 + 1) % 2**32
    return np.uint32(factor), np.uint32(offset)


def toiled(tokens, turns):
    factor, offset = in_one_step(turns)
    return tokens * np.uint32(3) * factor + offset


def write_programs(folder, lanes, turns, state, readers, trails, toil, rectangles, stirred, **_):
    """Two sources feed half of the lanes each. `who` repeats the first lane of each half, which names its sender."""
    token, wrap = f'"u32[lane={lanes}]"', 'overflow = "wrap"'
    # With `rectangles` each source owns a column of the input, and two stages put the lanes in their usual order.
    shape, x = (f'"u32[row={lanes // 2}, half=2]"', "flat") if rectangles else (token, "x")
    back = f'kind = "toil.py", turns = {toil}' if toil else f'kind = "scale", by = 3, {wrap}'
    mix = 'kind = "stir.py"' if stirred else f'kind = "add", {wrap}'
    loop = 'kind = "stir.py"' if stirred else f'kind = "sum", over = {OVER}, {wrap}'
    stages = rectangles * [
        'turned = { kind = "transpose", from = "x", axes = ["half", "row"] }',
        f'flat = {{ kind = "reshape", from = "turned", axes = ["lane={lanes}"] }}',
    ] + [
        f'keyed = {{ kind = "keyed.py", from = "{x}", turns = {turns} }}',
        f'who = {{ kind = "select", from = "{x}", axis = "lane", indices = [0, {lanes // 2}] }}',
        f'plain = {{ kind = "sum", from = "keyed", over = {OVER}, {wrap} }}',
    ] + state * [
        f'mix = {{ {mix}, from = ["keyed", {{ stream = "back", delay = {DELAY}, token = {token} }}] }}',
        f'back = {{ {back}, from = "mix" }}',
        f'loop = {{ {loop}, from = "mix" }}',
    ]
    outputs = [f'{name} = "{name}"' for name in ["who", "plain"] + state * ["loop"]]
    outputs += ['wide = "keyed"'] * ("wide" in [*readers.split(","), trails])
    lines = [
        f"frame = {FRAME}",
        "[inputs]",
        f"x = {shape}",
        "[tables]",
        "key = 1",
        "[stages]",
        *stages,
        "[outputs]",
        *outputs,
    ]
    (folder / "host.toml").write_text("\n".join(lines))
    (folder / "keyed.py").write_text(STAGE)
    (folder / "toil.py").write_text(TOIL)
    (folder / "stir.py").write_text(STIR)
    for kind, (stage, _) in GUESTS.items():
        (folder / f"{kind}.toml").write_text(
            f'[inputs]\nfeed = {token}\n[stages]\n{stage}\n[outputs]\nout = "out"\n'
        )


def samples(first, lives, width):
    """One source's tokens from `first` on. Each life of a source sends other bytes, and life 0 stands for zeros."""
    seeds = (np.arange(first, first + len(lives), dtype=np.uint32) * np.uint32(2654435761) + lives) * (
        lives > 0
    )
    tokens = seeds[:, None] * (np.arange(width, dtype=np.uint32) * np.uint32(2246822518) + np.uint32(40503))
    tokens ^= tokens >> 15
    tokens[:, 0] = lives
    return tokens


def key(version, lanes):
    return np.arange(lanes, dtype=np.uint32) * np.uint32(2 * version) + np.uint32(2 * version + 1)


def keyer(owners, versions, lanes, turns, **_):
    """A function that gives a stretch of the stream `keyed`.

    `owners[position, source]` is the life that sent a token, and `versions` maps positions to versions of the key.
    """
    factor, offset = in_one_step(turns)
    starts = np.array(sorted(versions))
    keys = np.array([key(versions[start], lanes) for start in starts]) * factor

    def keyed(first, end):
        tokens = np.hstack([samples(first, owners[first:end, source], lanes // 2) for source in (0, 1)])
        tokens *= keys[np.searchsorted(starts, np.arange(first, end), "right") - 1]
        tokens += offset
        return tokens

    return keyed


def outputs(owners, versions, lanes, turns, toil, stirred, start=0, restart=0, **_):
    """Those of a program that reads the input from `start` on. Without toil, the loop may begin again from zeros at `restart`."""
    keyed = keyer(owners, versions, lanes, turns)
    length, step = max(len(owners) - start, 0) // OVER * OVER, DELAY // OVER * OVER
    plain, loop = np.zeros((2, length // OVER, lanes), np.uint32)
    back, total = np.zeros((DELAY, lanes), np.uint32), np.uint32(0)
    for first in range(0, length, step):
        end = min(first + step, length)
        tokens = keyed(start + first, start + end)
        plain[first // OVER : end // OVER] = tokens.reshape(-1, OVER, lanes).sum(1, np.uint32)
        tokens[: max(restart - first, 0)] = 0
        tokens += back[: end - first]
        if stirred:
            totals = np.cumsum(tokens, axis=0, dtype=np.uint32) + total
            tokens, total = totals ^ totals >> 13, totals[-1]
        loop[first // OVER : end // OVER] = tokens.reshape(-1, OVER, lanes).sum(1, np.uint32)
        back = np.vstack([back[end - first :], toiled(tokens, toil)])
    return {"plain": plain, "loop": loop}
