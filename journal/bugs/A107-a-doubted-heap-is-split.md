# A107: Jitter lets in the first packets of a long heap whose clock is ahead

## Who found it

The test of [A94](A94-a-clock-that-is-ahead-is-believed.md) failed on an overloaded machine at 69461e10.

## How it showed, and its cause

With 60 busy loops on three cores, 8,192 positions were wrong and flagged as real in 3 of 4 runs with heaps of 0.64 s. The first guess was a sender that stalls within its burst, but each of those bursts took under 5 ms.

The other antennas' last heaps had been about 0.1 s late, which set the array clock back. All packets of the wrong heap were then doubted. The next heaps came sooner, and the clock caught up.
Each doubted packet was judged again by its own end, and the first two were now within `--wait`.

With heaps of 20 ms, 4 of 4 runs failed for another reason. Each wrong heap had been sent at least 0.45 s late, which hides an error of 0.64 s. That is a documented limit, so [the test was replaced](../tests-and-chance.md).

## Fix

When doubted packets are judged again, those that came within half of `--wait` of a packet of their heap that is still early share its verdict.

## Tests

`a_doubted_heap_is_believed_whole_or_not_at_all_when_the_clock_catches_up` in [scripted.rs](../../crates/gateway/tests/main/scripted.rs)

## Cost

Speed was not measured.
