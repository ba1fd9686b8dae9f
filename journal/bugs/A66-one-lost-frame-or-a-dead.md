# A66: One lost frame or a dead digitiser moves a VDIF file's samples in time, or to another antenna

## Status

Open. The fixes that are suggested below are untried.

All is fixed but the thread that is stored as another antenna.

## Who found it

An independent test of file formats, at d8f0b98b.

## How it showed, and its cause

### The header of an invalid VDIF frame is believed
P219, P134. One lost packet. Some recorders set the invalid bit over an old header from their ring buffer.
With a stale time in one such frame in mid-file, `run` puts 576 zeros before the first sample, so all samples move. With a stale thread id, the file is refused, and the error asks for a third antenna.
Cause: `formats/src/vdif/reader.rs`, `place` and `extents`, count invalid frames that are within some seconds. Fix: let an invalid frame extend the stream or add a thread only if its place in the file fits its header.
`test_a_stale_time_in_an_invalid_frame_moves_no_sample`, `test_a_stale_thread_in_an_invalid_frame_is_no_antenna`

### One VDIF thread is stored as another antenna, flagged as real
P219, P220, P134. One dead digitiser.
`feed --slice antenna=0` takes a file of threads 0 and 1. The next file has only thread 1, which goes in as antenna 0. With no slice, threads 1 and 2 may likewise follow 0 and 1.
Cause: `vdif/reader.rs`, `place`, names an observation by its rate alone. Fix: keep the thread ids in the source's note.
`test_a_file_that_lacks_a_thread_does_not_put_another_in_its_place`

### One lost frame doubles the rate of an EDV 1 file
P219. One lost packet, in a file that crosses only one second's end.
The headers and the program state the true rate. Without that second's last frame, 3,000 samples become 5,000, and later ones are a second late.
Cause: `vdif/reader.rs`, `frame_rate`, believes the program only if `counted` equals it. A file within one second has no `counted` either. Fix: believe the program whenever it is one of the header's readings.
`test_losing_the_last_frame_of_a_second_does_not_double_the_rate_of_edv_1`

### Filled frames at the start of a VDIF file vanish
P134, P220. Lost packets.
They get no flag and no note, so `run` begins three frames late. Cause: `vdif/index.rs`, `add_frame`, drops them uncounted. Fix: count them, and say so.
`test_filled_frames_at_the_start_of_a_file_are_flagged_or_named`

## Tests

- [test_a_file_that_lacks_a_thread_does_not_put_another_in_its_place](../../checks/finds/files/test_files_vdif.py)
- [test_damaged_recordings.py](../../tests/formats/test_damaged_recordings.py), for what is fixed in files
