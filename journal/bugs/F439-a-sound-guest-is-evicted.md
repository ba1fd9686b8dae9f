# F439: A sound best-effort guest is evicted with the slow ones

Open, and not staged.

## Who found it

The scene `slow_guest` of [the outside check](../../checks/outside/README.md), at seed 65500.

## How it shows

The guest that keeps up was evicted [in 3 runs of 10](../quick-ci.md), and in 3 of 9 at c374c22e. Its readers were told, and the host was not harmed.

## The cause

It was not traced.

## What was tried

No fix was tried.

## Tests

None. `python checks/outside --scene slow_guest --seed 65500 --runs 1` shows it in some runs. It has not been reduced to a test.
