# B77: A program that started inside a failed firing freed its input

## Who found it

An independent test of the core at 86724841.

## How it showed, and its cause

A scan failed in a firing over tokens 4,096 to 8,191. A guest that had joined at 6,144, or a next scan at 7,936, counted as its mend. Acknowledged input was freed with no output.
Any start between the firing and its fault made a program the heir. And if a mend failed too, a sound output of the first scan counted as a use of the input.

## Fix

An heir must start no later than the input that lacks output. It must also be a replacement, or have been added after the fault. The outputs of a program that was mended do not count for its mend.

## Tests

`test_a_program_that_starts_inside_a_failed_firing_frees_none_of_it` in [test_kept_input.py](../../tests/guests/test_kept_input.py)

## Cost

A fault in the last firing of a scan now keeps input until the operator acts, as any other does.
