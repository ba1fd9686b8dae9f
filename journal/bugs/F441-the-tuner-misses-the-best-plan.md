# F441: The tuner reaches only four fifths of the best plan on some programs

Open, and not staged.

## Who found it

[Its benchmark](../../docs/tuner.md) against the best frozen plan, `bench/tuner/against_frozen.py`.

## How it shows

In 2 of 24 rows it reached 79% and 85%. Under overload it can switch six times in 40 s. `capacity` has been off by up to half.

## The cause

For one program the model prefers the wrong axis beside a slow node. A trial is judged on 3 s of output, so noise can decide between close plans.

## What was tried

[Trials](../tuner-trials.md) mended most rows.

## Tests

None. That benchmark takes eight minutes for each program, and a row can be off by a fifth.
