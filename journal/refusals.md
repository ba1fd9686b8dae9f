# Refusing what would be lost or ignored

4 January 2027. A command overwrites only what can be made again, and a file is fed once; `--force` and `--again` override that.
A setting is honoured or refused, never ignored.
A state's initial value is stored by the stage itself, at firing 0.

## The problem

`a: State(f32) = 7` started at 0. `read --to` truncated any file, and wrote NumPy under any name. A repeated `feed` appended a
second copy, and a repeated `read` wrote an empty file. All of these reported success. Reading every parser and every
writer of files showed the same fault in about thirty more places. None of the choices below was a matter of speed, so nothing was timed.

## Initial state

- *Initial bytes in the graph.* Every place that makes state token 0 would have to know of them, and slice them for each shard.
- *A prologue in the stage*, `if firing() == 0`. Chosen: the interpreter and the compiler share it, and state token 0 stays all zeros for
  executors and snapshots. It costs one predictable branch a firing, only in stages that have a default.

## Knowing our own output

Scripts rerun `run` and `reference` onto the same file, and that must need no flag.

- *Any array of the right shape.* That includes a cluster's output, which cannot be made again.
- *A mark in the `.npy` header.* Then the files of `read` and `reference` would no longer be the same bytes.
- *An extended attribute.* Not every file system has them.
- *The hidden file that `read` already keeps*, with the length and the time of change. Chosen. If it is lost, the only cost is a `--force`.

`read` used to overwrite the file of an earlier run. That output is just as irreplaceable, so it no longer does.

## Knowing a file that was fed

The source's note, which the controller keeps, lists digests of the files. It has to stay small, so it holds the first file and the last 15:
a script that is run again begins with the first. A digest covers all of a file up to 64 MiB. Of a longer one it covers the length and 257
stretches, so that a feed starts at once, and two files that differ only between those are taken for one. That gives a needless refusal, which `--again` overrides.

Any other source that sends first marks an interrupted file as finished. The file is then refused, where it once resumed too far on.

## Left as it is

- Python's `feed` and `send` append whatever array they are given, because sending equal blocks is ordinary there.
- `-D` may set a parameter that no stage uses, because headers and people read some of them.
