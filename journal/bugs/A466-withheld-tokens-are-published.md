# A466: `reprocess --on-cluster` published withheld tokens as zeros

## Who found it

An independent test of the clients and connectors at 572a65b0.

## How it showed, and its cause

After two lost disks and a `give-up`, the command exited with 0. Its file had 114,688 tokens of zeros, and no provenance.

It ignored every event of its recording.

## The fix

Any event but a write fails the observation, and its draft is removed. The recording still has the samples, so `--resume` makes it again.

## Tests

`test_withheld_tokens_are_not_published` in [test_reprocess_resume.py](../../tests/formats/test_reprocess_resume.py)
