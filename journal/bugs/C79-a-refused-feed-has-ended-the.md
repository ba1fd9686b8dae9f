# C79: A refused `feed` has ended the running source, ended a fill or claimed the slice

## Status

Open. The fixes that are suggested below are untried.

## Who found it

An independent test of clients' records, and one of file formats, at d8f0b98b.

## How it showed, and its cause

### A `feed` that is refused has acted all the same

- **Kind:** the stream stops. **Breaks:** P53, and P71 in b. **Takes:** plain use, with one mistaken command.
- **What happens.**
  - a. A feed that is refused as "fed already" has ended the slice's running source.
  - b. The same feed ends a `retune fill` of that slice, so output stops.
  - c. A feed of the whole token is refused for a gap. The true slices are then refused, since `x` "already has a source".
- **Repeats:** 4 of 4 for each case.
- **Cause.** `Feed::run` in `cli/src/commands/feed.rs` opens the source before `Feeding::begin` makes its checks. `Controller::open` in `controller/steps/ingest.rs` fences the old source, clears `is_absent` and records the slice.
- **Fix.** Make the checks on the note in the view first, and again after opening. Let a slice that has no token give way to others.
- **Tests:** the three `test_record_requests.py::test_a_refused_feed_does_not_...`.

### A refused feed ends a fill, and output stops
P71. A fill by hand, and one repeated command.
The filled slice's feed is refused as "fed already". Output then stands still, as no more zeros come. A file that is refused for its shape does no such harm.
Cause: `cli/src/commands/feed.rs` opens the source before `Feed::begin` checks its note. Fix: check the note first.
`test_a_feed_that_is_refused_as_a_repeat_does_not_end_a_fill`

K72, K73 and K74 were each reproduced too. Their tests are in `checks/finds/record/test_record_files.py`.

## Tests

- [test_a_feed_that_is_refused_as_a_repeat_does_not_end_a_fill](../../checks/finds/files/test_files_joining.py)
- [test_a_refused_feed_does_not_keep_its_slice](../../checks/finds/record/test_record_requests.py)
- [test_a_refused_feed_does_not_end_a_fill](../../checks/finds/record/test_record_requests.py)
- [test_a_refused_feed_does_not_end_the_running_source](../../checks/finds/record/test_record_requests.py)
