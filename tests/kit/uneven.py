"""Stages whose instructions, if counted, say little of their cost."""

from retune.language import Read, Write, f32, stage


@stage(independent="lane", budget=2**30)
def settle(x: Read(f32["lane"]), y: Write(f32["lane"]), rounds: int = 0):
    """It seems to take a million turns, and stops after `rounds`."""
    total = x[0]
    for turn in range(1_000_000):
        if turn >= rounds:
            break
        total = total * 0.5 + 1
    y[0] = total
