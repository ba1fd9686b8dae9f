# C151: A program with long firings stops on full disks

## Who found it

An existing test, after sources began to [send unasked](../sending-unasked.md) and switches to be [guarded](../guard.md).

## How it showed

At 572a65b0, `retune sim --seeds 10000000146` broke `Progress`. One reader has 2 of 4 tokens, and `status` waits for it "to confirm `long0` beyond 0: the disks are full, so ingress is held". No output is wrong.

## The cause

The simulated reader was wrong, and `status` was right. An uneven reader leaves up to two of its tokens unconfirmed, and drew that number again only when it took another.
In that seed an output comes every 456 positions. The reader had taken two and confirmed none, so the floor stayed at 272 and the limit at 1,299. Its third token needed input up to 1,367.
A subscription that does not confirm [holds its input](../../docs/clients.md), so the product had to wait.

The seed stopped failing when the timing of other messages changed, which mended nothing. Of 600 fresh seeds at d2fc5b8f, 10000000592 and 10000000798 ended in the same state.

## Fix

Such a reader now confirms all that it has taken once no token has come for 30 s. That draws no random number, so a seed in which no reader waits so long is as it was.
A stream that stays stopped after that still breaks `Progress`, which allows 60 s.

## Tests

`a_reader_that_confirms_rare_outputs_late_holds_input_only_until_it_does` in [long.rs](../../crates/sim/tests/main/long.rs) stages it with no faults, and counts those confirmations.
`long_firings_keep_every_promise` again demands that all its 300 seeds pass.
