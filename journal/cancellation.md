# Stopping a stage that spins

2027-01-04. A firing of a written stage is given up within milliseconds once its results are unwanted.
In compiled code only loops that could run for long poll, by a countdown and a call that saves every register.
Compiling cannot be interrupted, so the checker refuses a stage that would take long to compile.

## The problem

A task was asked whether it was still wanted only between firings. But the budget allows 2³⁰ turns for each lane of one firing, which can be hours.
Such a stage outlived `retune stop`, kept its core, and the next run got no output.

## The decision

The compiler bounds the work of every loop, including those over firings and lanes. A loop whose worst case is under 2²⁴ instructions gets no extra code.
Any other subtracts each turn's work from a countdown in a register, and polls when that runs out. The interpreter counts steps. It also names the
fault after compiled code has met one, so that search can be given up too.

| option | verdict |
|---|---|
| A lower budget | Lanes multiply it, so no useful budget makes a firing short |
| A signal that unwinds the worker | Free in the loop, but the interpreter would still need polls, and a library must not own a signal in Python |
| Loading a flag in each turn | As cheap, but the poll also books the worker's time, by which a slow node is noticed |
| **A countdown, and a call through a `PreserveAll` trampoline** | Chosen, and the only one built |

The library had the same gap: a filter with millions of taps did a whole batch without a poll. Its kernels now work in chunks of about 50 ms.

## What it costs

`retune run --threads 1` on loops that must poll, five times each with new data, old and new in turn, on a crowded machine. The outputs were equal.

| loop | seconds of processor time before | after |
|---|--:|--:|
| one exclusive or, 10⁸ turns | 0.44 to 0.47 | 0.44 to 0.49, and once 0.66 |
| a multiplication and an addition, 3·10⁷ turns | 0.39 to 0.41 | 0.40 to 0.41 |
| short `while` loops | 1.03 to 1.07 | 1.01 to 1.08 |

## Compile time

Checking and planning took 0.1 s or less on every hostile file that we tried. Compiling did not: it grows with variables times loops.

| variables and `while` loops | processor time | memory |
|---|--:|--:|
| 100 and 100 | 0.3 s | 82 MiB |
| 200 and 200 | 1.1 s | 252 MiB |
| 400 and 400 | 4.5 s | 929 MiB |
| 1,000 and 1,000 | over 25 s | not measured |

The product is now limited to 2¹⁵, and no further kernel is built for a run that is over. The slowest stage that we found within the limit has 2,000 loops, and took 2.5 s.
All these are single runs of a development build on a crowded machine.
