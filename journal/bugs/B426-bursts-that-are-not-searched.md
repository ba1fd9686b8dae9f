# B426: The search misses bursts at the end of a stream, and beside a gain that surges

Open.

## Who found it

[An independent test of the search](../one-stage-finds-bursts.md#an-independent-test), and a reading of the manual at 572a65b0.

## How it shows

Up to 255 of a stream's last spectra are never searched. Of 69 bursts beside a gain that halves, rises by half or triples and then recovers, 7 were missed. Nothing says that a stretch was not searched.

## The cause

`bursts` fires once for 256 spectra, and a stream ends with its last whole firing. A surge is cut into changes of level, which absorb a part of a burst.

## What was tried

No fix was tried. The trigger could search the last spectra itself, padded to a whole firing, and name a surge as not searched.

## Tests

`test_a_burst_in_the_last_spectra_is_found` in [test_bursts_at_the_edges.py](../../checks/finds/bursts/test_bursts_at_the_edges.py). It shows only the end of the stream.
