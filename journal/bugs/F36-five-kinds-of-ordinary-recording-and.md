# F36: Ordinary recordings and `cf32` descriptors were refused, and a sender of unknown items was not named

## Who found it

An independent test of file formats, and one of the gateway, at d8f0b98b.

## How it showed, and its cause

- VDIF and GUPPI recordings were refused for one file with no whole valid piece, a short frame, or zeros at the end. A dead antenna's next DADA file counted as fed already.
- For `cf32`, a gateway took only descriptors of `complex64`.
- Unknown items were ignored from any sender that had ever sent samples.

## Fix

- The readers skip and flag what is no frame or block, and a file is known by its place too.
- Two floats are taken for a complex one.
- Unknown items are ignored only within 0.4 s of their sender's last samples.

An independent test found a regression: zeros over a header spoilt the frame before it only if they were a frame long. A file of only zeros was also refused if it was named first. [test_zeroed_pages.py](../../tests/formats/test_zeroed_pages.py) shows both.

## Tests

[test_odd_senders.py](../../tests/gateway/test_odd_senders.py), [test_damaged_recordings.py](../../tests/formats/test_damaged_recordings.py)

## Cost

None is known. Speed was not measured.
