# A61: Readers pass the end of a replaced or removed output, so tokens come twice, or readers disagree

## Status

Open. The fixes that are suggested below are untried.

## Who found it

An independent test of live changes, and one of clients' records, at d8f0b98b.

## How it showed, and its cause

### Output is doubled if input resumes during a `replace`

- **Kind:** wrong answer. **Breaks:** P3, P137, P243. K28 does not apply, since the reader is in touch. **Takes:** plain use, with a source that sends in batches.
- **What happens.** A source sends eight frames every two seconds. `replace` is called with no `--at`, and a batch comes in the next 0.1 s. The replacement is committed at the position before that batch.
  The old reader has by then taken 256 to 2,048 tokens beyond it, and sees an ordinary end. The new reader gets the same tokens again.
- **Repeats:** 5 of 5 runs. In two runs that counted all, 4 of 14 and 2 of 16 replacements doubled tokens.
- **Cause.** `ahead_of_input` (`controller/plans/amending.rs`) and `earliest_live_cut` (`controller/plans/cut.rs`) scale their lead by the recent rate, so at rest there is none.
  `admit` in `controller/steps/amending.rs` checks only `marks.ingested`, which trails the source's report. The poll of the nodes may be 250 ms old, and the commit does not wait for it.
- **Elsewhere,** from the code: `find_end` gives `remove` no lead at rest either.
- **Fix.** No poll can close the window. Have readers or nodes hold old outputs at a proposed replacement's start until it is committed or dropped, and poll once more after they know of it.
- **Test:** `test_changes_doubled_at_replace.py::test_old_and_new_outputs_join_although_a_batch_comes_during_replace`.

### Readers disagree on where a removed output ends (K28)

- **Kind:** wrong answer. **Breaks:** P9, P66. **Takes:** one slow disk, under the controller. No reader is cut off.
- **What happens.** Each of the controller's syncs takes a second, and a plain `remove` is given. In one run the live reader gets 82,000 tokens and an ordinary end. A later reader gets 73,000. The extra tokens are beyond the end that was committed.
  A reader that was only cut off from the controller did stop at the right token, in 4 of 4 runs.
- **Repeats:** 4 of 4.
- **Cause.** `find_end` in `controller/plans/amending.rs` puts the end `END_LEAD`, one second, ahead. Nothing holds the work back until that is committed.
- **Fix.** End no sooner than the horizon, or have the nodes promise a fence first.
- **Test:** `test_record_ends.py::test_k28_readers_agree_on_the_end_although_the_controllers_disk_is_slow`.

## Tests

- [test_old_and_new_outputs_join_although_a_batch_comes_during_replace](../../checks/finds/changes/test_changes_doubled_at_replace.py)
- [test_k28_readers_agree_on_the_end_although_the_controllers_disk_is_slow](../../checks/finds/record/test_record_ends.py)
