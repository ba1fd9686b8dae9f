# C628: A Python source took no input after its `with` block while no controller led

## Who found it

An independent test of the mend of A261, before its release. A second found it as F606.

## How it showed

Its next `send` waited for a leader.

## The cause

The end of the block told the controller that it had parted, so it had to renew itself to send more.

## The fix

The end of the block only waits for the acknowledgements, as it did in 572a65b0. The source parts when it is dropped, if it has sent nothing since.

## Tests

[test_after_a_with_block.py](../../tests/ingest/test_after_a_with_block.py)

## Cost

Dropping it can take 2 s while no controller answers.
