# B714: A sound VDIF recording was refused in a fast playback

## Who found it

An independent test of the input path at 09c47c97, on real processes.

## How it showed, and its cause

It was played at 8 times its speed, and the last frame of each second was missing or invalid. The fix of [A483](A483-vdif-at-another-rate.md) saw seconds that ended short with no pause, and took the thread for a slower one.

## Fix

Invalid frames count towards the end of their second. In seconds of 16 frames or more, the lack of the last alone is no sign. At its true pace, a thread that lacked only one was never judged slower either.

Judging no thread as slower under `--playback` would have brought A483 back for every recording.

## Tests

[rates.rs](../../crates/formats/src/vdif/rates.rs)

## Cost

A fast playback whose every second lacks two or more last frames is still refused: a slower station's recording has the same frames. One that is slower by just one frame a second is not noticed.
