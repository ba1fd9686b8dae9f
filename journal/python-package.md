# The Python package

## What crosses the boundary

The native module takes and gives flat bytes, and Python gives them their types and shapes. So it needs no
binding to NumPy, and one wheel serves every Python from 3.11.

A program built in Python is the TOML document, held as a dictionary, and it is checked by the same code as a
file. There is no second builder whose rules could drift. A decorated function travels as its source, with the
functions and constants that it names, kept at their own line numbers so that errors point into the user's script.

The `retune` command is the Rust one, linked into the same module. It runs in an interpreter that has not imported
the package, since NumPy would [fill a small node](bugs/C56-numpy-in-a-node.md). The binary is still some 4 MiB leaner.

## Feeding copies once

The client keeps a frame until two nodes have synced it, long after `send` returns. Lending it the caller's array
would save a copy, but anyone who refills a buffer in a loop would then send wrong data with no error. So `send`
copies, straight into the frame that will be sent, outside the interpreter's lock.

`python bench/feed_rate.py` alternates 1 GiB feeds with a Rust client that copies nothing, into four one-core
nodes with their data in memory, and checks the output. Shares are of the medians of seven rounds.

At first each array was copied by itself, and the client joined those of one frame, which was a second copy, under its
lock. On a shared Xeon, where Rust fed 2.9 GB/s, arrays of 1 MiB reached only 46% of that, and one large array 76%.
Now they are gathered into the frame. On a quiet AMD EPYC, against a target of 80%:

| feeder | median, MB/s | worst | share |
|---|--:|--:|--:|
| Rust | 2,851 | 2,481 | |
| Python, one array | 2,897 | 2,332 | 102% |
| Python, arrays of 1 MiB | 2,751 | 2,535 | 97% |

The change does nothing for one large array, so its 76% was probably the noise of the shared machine.

## Ctrl-C

Waits poll for signals every 50 ms. At first `Program.run` stopped only between tasks, and its test took 28 s to
notice an interrupt, because one task was 65,536 slow firings. `Local::abandoned_by` now passes the flag down to
the kernels. The reference is fed in crumbs sized by the stages' own guesses of their cost.
