# Filterbanks of eight bits

2027-01-08. Each channel is scaled by the mean and deviation of its first 256 spectra, which are kept as floats beside the file.

## The problem

Search codes want 8 bits, and 256 beams of floats are 625 MB/s. Powers have no natural scale, so a writer must measure one before it can write a byte.
But `retune read` confirms what it has written every 200 ms, and must go on exactly after a kill.

## Options

They were weighed on paper, and only the last was built.

| | against it |
|---|---|
| The user gives an offset and a scale | Nobody knows them beforehand, and one pair does not suit a bandpass. |
| Scale by the first spectrum | It gives a mean but no deviation. With long integrations the noise would fit into one step. |
| Hold the first spectra in memory, unconfirmed | 256 outputs of the standard chain hold 16 GiB of input. Smaller disks would stop the stream for good. |
| Follow a running mean | It changes slow signals, and cannot be undone. |
| **Keep the first spectra as floats, and write their bytes again at each commit until the levels are fixed** | A second file for each beam, of 1 MiB at 1,024 channels. |

The bytes then depend only on the tokens, and not on when a reader was killed. Spectra of zeros do not count, since a recording may begin in an outage.

Sixteen steps to a deviation add 1/(12·16²), or 0.03%, to the variance. The option is off by default because the file is no longer the exact output.
