# C90: Memory: a gateway takes five times its `--buffer`, a stored run goes 40% beyond `--memory`, and `run` grows with a VDIF file

## Status

Open. The fixes that are suggested below are untried.

The VDIF file is fixed. After 65,536 breaks, the index keeps a thread's offsets as a line with a bounded error, and finds each frame by its header. That costs a few more reads for each such frame.

## Who found it

An independent test of the gateway, and one of the operator's tools, and one of file formats, at d8f0b98b.

## How it showed, and its cause

### With small frames, a gateway takes several times its `--buffer`

- **Kind:** memory. It breaks P103. **It takes:** a cluster that stalls, and a slice whose frame is under a page.
- With frames of 1 KiB and `--buffer 128MiB`, it took 599 MiB. 4 of 4. Once, with 512 bytes and 256 MiB, it took 2,235 MiB.
- **Cause:** `Window::memory_bytes` (gateway/src/window.rs) counts `frame_bytes`, but each `Buffer` takes whole pages. The records of arrivals are not counted either.
- **Fixed:** the buffer's share for samples is lowered to cover both. With frames of 1 KiB it holds under a quarter as many.

### After the upgrade, a stored run goes 40% beyond `--memory`

- **Kind.** Other broken promise. P75, P110, P146.
- **It takes** a plain upgrade.
- **What happens.** The old release asks for 211 MiB for `kestrel.toml` with 128 antennas, 16,384 channels, one beam and `integrate=1`. On nodes of 256 MiB it took up to 223 MiB. After the upgrade the same run takes up to 365 MiB, with no warning.
  A new `submit` is refused there. The changelog warns only those who gave "the least `--memory`", of "slightly more". Of 1,335 shapes, `retune plan` asked for up to 1.9 times as much, with the same frame.
- **Repeats.** 4 of 4. With a third of the input, 3 of 4.
- **Cause.** A guess: the new kernels need more scratch, and a stored plan is never checked against memory again.
- **Fix.** Check the stored plan when a leader begins, and fall back on leaner kernels. Give the true factor in the changelog.
- **Test.** `test_operating_upgrades.py::test_a_stored_run_stays_within_the_memory_that_it_had`

### The memory of `run` grows with a VDIF file
P78. Plain use, if the threads of each time come in no fixed order.
One million frames took 56 MiB, and four million 131 MiB. Cause: `vdif/index.rs` keeps a `Run` for about every second frame. Fix: index stretches of the file, and sort each as it is read.
`test_the_memory_of_a_run_does_not_grow_with_a_file_whose_threads_come_in_any_order`

## Tests

- [test_small_frames.py](../../tests/gateway/test_small_frames.py), for what is fixed in the gateway
- [test_a_stored_run_stays_within_the_memory_that_it_had](../../checks/finds/operating/test_operating_upgrades.py)
- [test_damaged_recordings.py](../../tests/formats/test_damaged_recordings.py), for what is fixed in files
