# E20: `replace` by a program with slow frames stalls output for 1 s

## Status

Open for a program whose cost the compiler cannot know, such as one with a `while` loop, and wherever the cost model underestimates it.

## Who found it

An independent test of switches, at d8f0b98b.

## How it showed, and its cause

Two frames came a second, and a frame of the new program took one core 1 s. Old and new output together had a stall of 1.0 to 1.2 s.
It is not that program's own gap: submitted by itself, it stalled for 0.08 s. Its plan gave each frame to one node, so the delay rose by a second in one step. Only a replacement's rate was judged.

## Fix

The cost model now judges that step too, in `plans/replacing.rs`. The replacement gets a plan that is quick enough, or is refused unless it is forced. In one run the frames were split among three nodes, and the stall was 0.42 s.

With a loop of unknown length the model is wrong, and the stall was 1.07 s. That needs a frame of the new program to be timed before the commit, which was not tried: its stages do not exist before its start.

The model can be as wrong about a `for` loop. At 69461e10, on six cores of a busy machine, 8,200 rounds took a core 1 s. The replacement still got the plan with whole frames, and stalled for 1.01 to 1.06 s in three runs of three.
Frames of 0.8 and 0.6 s stalled for 0.86 and 0.60 s. The same commit had passed the test in a run of the whole suite. Why the two differ was not traced, and no fix was tried. Slower cores would explain it, since nothing has timed the new stage.

## Tests

[test_replacement_stalls.py](../../tests/switches/test_replacement_stalls.py). Both kinds of loop have a marked test.

## Cost

Some replacements need `--force`, or begin with a plan that has less throughput than the best.
