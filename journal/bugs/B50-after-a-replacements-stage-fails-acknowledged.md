# B50: After a replacement's stage fails, acknowledged input is freed with no output

## Status

Open. The fixes that are suggested below are untried.

## Who found it

An independent test of live changes, and one of clients' records, at d8f0b98b.

## How it showed, and its cause

### After a replacement fails, acknowledged input is freed with no output

- **Kind:** lost data. **Breaks:** P11, P91, and "the input from there on is kept for another guest" in guests.md (see P156). **Takes:** one fault in a written stage.
- **What happens.** `scan2` has replaced the program, and fails at position 2567. Nothing is computed from there on. With nothing else, the input is kept, and a guest can be added at 2567.
  - a. If `scan3` is queued for much later, the floor follows the input at once. All input from the fault until `scan3` starts is acknowledged and thrown away. Nobody asked for that.
  - b. If nothing is queued, a plain `stop` refuses to discard the kept input. But a plain `replace` with the mended program succeeds, and frees all of it without a word.
- **Repeats:** 4 of 4 for each.
- **Cause.** `highest_floor` in `controller/progress/watermarks.rs` stops at `Graph::last_removal` (`crates/graph/src/amend.rs`). That is `None` as soon as any output has no end, even one that begins far ahead.
- **Elsewhere,** from the code: `check_no_input_is_kept` in `controller/ingest/endings.rs` has the same test. An `add` at a later position, a best-effort one too, would free the input as in b.
- **Fix.** Stop the floor at the first position that a fault has left with no output. Refuse a `replace` or `add` that would pass over kept input, unless a flag discards it.
- **Tests:** `test_changes_kept_input.py::test_input_is_kept_after_a_fault_although_a_later_replacement_is_queued` and `::test_a_plain_replace_does_not_discard_the_input_that_is_kept`.

### After a replacement fails, acknowledged input is freed with no output and no flag

- **Kind:** lost data. **Breaks:** P11, P91. **Takes:** a fault in a written stage.
- **What happens.** `scan2` has replaced the program, and fails at 12,500. Input goes on to 60,000. It is kept, and a plain `stop` refuses to discard it.
  But a plain `replace` or `add` frees it without a word. If `scan3` was queued already, it is never kept at all. `replace --at 12500` is refused as too late.
- **Repeats:** 4 of 4 for each of the three cases. The test of live changes has two of them too.
- **Cause.** `highest_floor` in `controller/progress/watermarks.rs` stops at `Graph::last_removal`. That is `None` once any output has no end, even one that begins far ahead.
- **Fix.** Hold the floor where a fault has left no output. Refuse to pass over that input unless a flag discards it.
- **Test:** `test_record_requests.py::test_input_that_a_failed_scan_leaves_is_not_freed_unasked`.

## Tests

- [test_a_plain_replace_does_not_discard_the_input_that_is_kept](../../checks/finds/changes/test_changes_kept_input.py)
- [test_input_is_kept_after_a_fault_although_a_later_replacement_is_queued](../../checks/finds/changes/test_changes_kept_input.py)
- [test_input_that_a_failed_scan_leaves_is_not_freed_unasked](../../checks/finds/record/test_record_requests.py)
