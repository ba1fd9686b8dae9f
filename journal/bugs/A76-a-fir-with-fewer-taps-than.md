# A76: A `fir` with fewer taps than its step lacks the last token that the manual defines

## Status

Open. The fixes that are suggested below are untried.

## Who found it

An independent test of clients' records, at d8f0b98b.

## How it showed, and its cause

### A `fir` with fewer taps than `decimate` lacks its last token

- **Kind:** wrong answer, of one token at the end. **Breaks:** P30. **Takes:** plain use.
- **What happens.** stages.md defines it as `convolve(x, h, "valid")[::decimate]`. For 10 samples, 2 taps and a step of 4, that has three tokens, and retune gives two.
- **Repeats:** 4 of 4.
- **Cause.** `stages/src/general/filter.rs`, line 73, makes the peek at least the pop. `resample` shares that line.
- **Fix.** Let the peek be shorter. That adds a token to old programs' outputs (P148), so the manual may be the thing to change. The test would then go.
- **Test:** `test_record_requests.py::test_a_fir_with_fewer_taps_than_its_step_has_its_last_token`.

## Tests

- [test_a_fir_with_fewer_taps_than_its_step_has_its_last_token](../../checks/finds/record/test_record_requests.py)
