# D22: a flood of surveys made nodes fall silent

## Status

Fixed.

## How it showed

Found by [the check of the rights](../rights-check.md).

Three nodes held 130,000 blocks each. A caller with `feed` asked again and again for the survey of a source that had none. All nodes fell silent, and a reader of acknowledged input went from 12,000 tokens a second to almost none.

## Cause

Each survey went through the blocks of all sources, and nobody was charged for that.

## Fix

A survey looks up only its own source's place in each frame, and a right may have a million such lookups a second (`node/ingress.rs`). Beyond that a survey gets no answer, and its source asks again.

## Tests

`a_flood_of_surveys_does_not_have_a_long_backlog_searched_without_end` in `node/tests.rs`. `a_survey_lists_all_the_blocks_of_its_source_and_no_others` checks the search.
The first was seen to fail with its part of the fix switched off.

## Cost

Sources with `feed` that restart behind a backlog of over 100,000 blocks on one node can wait half a second longer for each 100,000.

## What was tried and failed

Nothing.

## Attacks

A second reader made the test's count exact again, after it had been eased to a range. It reads no clock, and without the charge all 256 surveys would be answered.
Only read: a survey that gets no answer has still raised the fence, and is made again after half a second.
