# A66: One lost frame or a dead digitiser moves a VDIF file's samples in time, or to another antenna

## Status

Open. The fixes that are suggested below are untried.

## Who found it

An independent test of file formats, at d8f0b98b.

## How it showed, and its cause

One lost frame or a dead digitiser moves a VDIF file's samples in time, or to another antenna.

## Tests

- [test_a_file_that_lacks_a_thread_does_not_put_another_in_its_place](../../checks/finds/files/test_files_vdif.py)
- [test_filled_frames_at_the_start_of_a_file_are_flagged_or_named](../../checks/finds/files/test_files_vdif.py)
- [test_a_stale_thread_in_an_invalid_frame_is_no_antenna](../../checks/finds/files/test_files_vdif.py)
- [test_a_stale_time_in_an_invalid_frame_moves_no_sample](../../checks/finds/files/test_files_vdif.py)
- [test_losing_the_last_frame_of_a_second_does_not_double_the_rate_of_edv_1](../../checks/finds/files/test_files_vdif.py)
