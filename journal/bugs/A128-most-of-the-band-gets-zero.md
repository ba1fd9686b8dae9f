# A128: `calibrate` set most of the band to 0 if it barely detected its source

## Who found it

An independent test of calibration at 09a1afde. c374c22e does the same.

## How it showed, and its cause

With a source near the threshold, one channel of 16 passed, and the live table got 0 in the other 15. The solver refuses only if no channel passes.

## Fix

`calibrate` refuses if over half of the channels would get 0. `solve_gains` sets nothing, so it still returns such a solution.
Keeping the earlier gains in those channels was not built: their scale and phase reference would differ from the new ones'.

## Cost

A calibration on a source in a narrow band needs `solve_gains` and `set_table`.
