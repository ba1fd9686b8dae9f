# Files and labels

An independent tester compared our files with what dspsr, baseband, astropy and NumPy read and write, and found bugs A35 to A38 and F21 to F23.
Most had one cause: what was not understood was ignored.

## Which DADA keys matter

DADA has no full specification. The list in docs/formats.md comes from dspsr's `ASCIIObservation` and its unpackers, SPIP's `Container`, and baseband.
dspsr was read but not run. Reading it gave two surprises:

- `INSTRUMENT` selects a packing. CASPSR alternates four samples of each polarisation, and UWB 2,048, and no other key says so. We have no real file of
  them to test a decoder with, so they are refused by name, with others that have an unpacker of their own. That list cannot be complete.
- `NBIT 32` is not enough for floats. dspsr's `FloatUnpacker` also demands `INSTRUMENT dspsr`, so we write that, and name ourselves in `WRITER`.

`ORDER` is heeded, not just checked, because the `.npy` reader needed a transpose anyway, and because retune's own beams could not be read back otherwise.
With no `ORDER`, dspsr assumes TFP and baseband TPF, so the token still decides. `BYTES_PER_SECOND` gives no rate, as in dspsr's parser and in baseband.

`NBEAM` may be the telescope's number of beams, and not the file's. We tried ignoring it where the other axes fill the token (27cba982). But a file that
really has several beams, and no other key to show it, was then silently misread. So it is always counted, and such a header must be corrected.

Reading only the first word of a value, as PSRDADA does, would turn `2027-01-04 10:00:00` into midnight and `ORDER T F P` into `T`. Demanding the whole value refused remarks.
So the next word decides: one that looks like a zone, an offset or more axes is refused, and any other begins a remark.

Bytes beyond `FILE_SIZE` are samples in another recorder's file, as dspsr takes them. In our own they were never committed, and may be rubbish after a power cut,
so they are left out with a note. A file whose length or later headers suggest a wiped second header is refused.

## Old recordings

Resuming compared headers byte for byte, so the new keys would have stranded every recording. It now compares their meaning.
The first version also rewrote the header in the new spelling. The test of stored data refused that, since it demands the old release's very bytes.
It would also have changed the frequencies of a guest's file halfway. So a file keeps the header that it was begun with.

A filterbank's `tstart` stays a fraction of 86,400 s on a day with a leap second, which is the pulsar convention. astropy reads it up to 1 s late on such a day.

## A guest's labels

| option | why not |
|---|---|
| Refuse a guest that differs from its host in anything | A guest that selects or mixes a band has another frequency for good reason. |
| Heed all that a guest states | A guest copied from `kestrel.toml` has a default `sample_rate`. Its times had been right, and would silently go wrong. |
| Heed a guest's frequency and check its clock, even where they are only defaults | A shipped program, added beside a host with `-D sample_rate`, was refused. Beside one with `-D frequency=300e6` it was labelled 58.6 MHz ([A41](bugs/A41-defaults-of-a-guest.md)). |

So the frequency is the guest's, with a note if it differs, and a `-D` that contradicts the run's clock is refused.
Defaults yield to the run, except for a frequency that the host's file does not have, in a guest that agrees on the rate.

## Transposed arrays

In Fortran order, a stretch of tokens is a short piece of each of many columns. The reader takes a window of at least 4 KiB a column and at most 64 MiB in all,
and keeps it for the next read. `mmap` would have been shorter, but a file that shrinks would then kill the process.

These are the processor seconds of `retune run` copying 1 GiB from memory on one thread. They are the range of three runs of a debug build, on a busy machine.

| token, and frame | C order | big-endian | Fortran, direct tiles | Fortran, tiles through a buffer | peak MiB, C and Fortran |
|---|---|---|---|---|---|
| `ci8[512]`, 65,536 | 0.4–0.7 | | 3.5–4.1 | 2.7–2.9 | 213, 277 |
| `ci8[512]`, 256 | 0.4–0.7 | | 4.0–4.3 | 2.5–3.3 | 33, 37 |
| `f32[4]`, 65,536 | 0.3–0.5 | 0.3–0.6 | 0.7–1.2 | 0.9–1.0 | 38, 37 |
| `f32[256, 1024]`, 16 | 0.3–0.5 | 0.4–0.7 | 4.3–6.4 | 4.4–5.9 | 69, 134 |

The buffer helps 8-bit samples, and was kept. Alone and without overflow checks, that transpose takes 0.97 s for the first row, 0.25 s for the third and 0.93 s for the last.
The last row also passes over the whole file once for each of its 16 windows. Files are not on the critical path, so vector shuffles were not tried. A cold disk was not timed.
