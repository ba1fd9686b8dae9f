# A8: blocks that were never acknowledged came back, and replaced acknowledged input

## Status

Fixed.

## How it showed

Found by the review of a789985, in its part on storage.

Two nodes died one after the other, each with the same unacknowledged blocks. A new source, or a fill, wrote other bytes there. When the two
returned together, readers got the output of the old blocks. One such block also stood in for acknowledged input that had lost both copies,
and one on a node that returned kept that node "catching up", and every `drain` waiting.

## Cause

Nothing recorded what a survey had found, only the frame from which its source took over. So repair settled any block that two nodes had,
and a later survey adopted any block that it met.

## Fix

- The controller records what each survey found (`view/adoptions.rs`). An older block stands only as far as every later survey found it.
  The parts that stand of any two blocks of a frame are then always the same bytes.
- A node frees a block of which nothing stands, and never settles one that stands only in part. Surveys and censuses count only what stands.
- The controller turns an adoption down if a node has come up since the survey, and the source surveys again. So a node that returns is
  either surveyed, or learns what is overruled from the view that lets it in.
- A node that is marked down, but still runs, settles nothing. It could otherwise have settled a block with the one node that a survey may miss.
- This replaces the fills' own record of what they overruled.

## Tests

- Simulator: `the_first_seeds_do_not_revive_overruled_blocks_when_both_their_holders_return`. With nothing overruled, all 16 seeds compute
  from other bytes. `cargo xtask plant` has that bug.
- Unit tests in `view/adoptions.rs`, and `a_node_that_is_marked_down_settles_nothing`.
- Real processes: three tests in `storage/test_one_content.py`, and one in `storage/test_stray_block.py`.
- No test stages a node that returns between a survey and its adoption.

## Cost

- The control store has a new format, and now says which. One of the earlier release is refused with a clear error, and left as it is.
- `Adopt` carries more. A record takes a few bytes more, and each restart that found more than the last keeps one until its input is freed.
- A source surveys again if a node comes up just as it finishes.

## What was tried and failed

Nothing.

## Attacks

- In 600 fresh seeds both holders returned within a moment of each other, around the time of the survey and its adoption, by a restart or from a pause.
  Meanwhile sources were restarted, paused, left running as zombies or cut off from the leader, and the power failed. About 26,000 overruled blocks were
  freed, and no promise broke.
- The simulator had excused the freeing of any block that the view overruled, and so took the view's word. Now acknowledged input must be left
  in some block that stands.
- This release was started on the folders of the one before. The controller refused its store with a clear error, and the nodes kept their blocks,
  also beside a controller with an empty store. The files were opened for writing and their bytes changed, but the old release then read all output from them.
