# C90: Memory: a gateway takes five times its `--buffer`, a stored run goes 40% beyond `--memory`, and `run` grows with a VDIF file

## Status

Fixed.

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
- **Cause.** The new kernels laid out samples and voltages for runs of 16 spectra, and this frame has only four. A task's scratch was about 100 MiB, and a task that had given way to another kept its own.
- **Fixed:** a batch of at most four or eight spectra now has room for only that many. The program needs 208 MiB, where it needed 328.
  Of 17 shapes that need over 48 MiB, the worst now needs 1.05 times what it did at bccd3e95, down from 1.55. A stored plan is still not checked again, so that much comes out of the quarter in reserve.

### The memory of `run` grows with a VDIF file
P78. Plain use, if the threads of each time come in no fixed order.
One million frames took 56 MiB, and four million 131 MiB. Cause: `vdif/index.rs` keeps a `Run` for about every second frame. Fix: index stretches of the file, and sort each as it is read.
`test_the_memory_of_a_run_does_not_grow_with_a_file_whose_threads_come_in_any_order`

## Tests

- [test_small_frames.py](../../tests/gateway/test_small_frames.py), for what is fixed in the gateway
- [test_wide_spectra.py](../../tests/memory/test_wide_spectra.py) and [kernels.rs](../../crates/stages/tests/main/chain/kernels.rs), for the stored run
- [test_damaged_recordings.py](../../tests/formats/test_damaged_recordings.py), for what is fixed in files

## Cost

Batches of up to eight spectra with many channels always form beams by panels. Speed was not measured.
