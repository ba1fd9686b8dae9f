# C82: A best-effort reader gets the run's only program evicted, and ingress stops

## Status

Open. The fixes that are suggested below are untried.

## Who found it

An independent test of live changes, at d8f0b98b.

## How it showed, and its cause

### A best-effort reader gets the run's only program evicted, and ingress stops

- **Kind:** hang. **Breaks:** P7, P67, P74. **Takes:** plain use.
- **What happens.** A program with state has replaced the first. It is read with `--best-effort`, and a file is fed at full speed. The program is evicted at position 65,535.
  No output is left, so the input is kept, the disks fill, and `feed` stands still until a person acts. The same program runs to the end if it was submitted.
- **Repeats:** 4 of 4.
- **Cause.** `best_effort_stages` in `model/best_effort.rs` treats a replacement like any guest. `due_eviction` in `controller/progress/eviction.rs` does not ask whether any output would be left.
  `prepare_guest` refuses a best-effort replacement for just this reason, but a reader can make it one afterwards.
- **Fix.** Never count a replacement's stages as best-effort. Never evict the last output of an input.
- **Test:** `test_changes_evicted_program.py::test_a_best_effort_reader_of_a_replacement_does_not_stop_the_array`.

## Tests

- [test_a_best_effort_reader_of_a_replacement_does_not_stop_the_array](../../checks/finds/changes/test_changes_evicted_program.py)
