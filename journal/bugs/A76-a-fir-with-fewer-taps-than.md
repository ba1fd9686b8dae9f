# A76: A `fir` with fewer taps than its step lacked the last token that the manual defines

## Who found it

An independent test of clients' records, at d8f0b98b.

## How it showed, and its cause

The manual defines it as `convolve(x, h, "valid")[::decimate]`. For 10 samples, 2 taps and a step of 4, that has three tokens, and retune gave two.
A read peeks at least as far as it pops, so the last firing waited for tokens that it did not need. `resample` did the same.

## Fix

Such a filter's read gets initial tokens that it ignores, so that its window lies at the end of each step. Letting a peek be shorter than its pop would have changed an invariant of the whole engine.
The padding changes the graph, so loading a program asks for it with the setting `@short_windows`. Stored runs lack that, and keep their graphs.

## Tests

[test_short_filters.py](../../tests/programs/test_short_filters.py)

## Cost

Such a program is refused until the cluster is at version 30. Its filter has a delayed read, which may be fused differently. Speed was not measured.
