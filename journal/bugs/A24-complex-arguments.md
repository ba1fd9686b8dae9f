# A24: Python turned complex arguments into pairs of real numbers, and the reverse

**Status.** Fixed.

**How it showed.** Found by an independent tester of the clients.
`gains=1j` for `cf32[pol=2]` gave the gains 0 and 1. A complex gain for each antenna became a real one for each of two polarisations.
The initial tokens 3 and 5 of a complex stream both became 3+5j. Also, a filter with listed coefficients could not be loaded after
`set_table` and `save`.

**Cause.** Python wrote a complex number as `[re, im]`, and the loader tells that from a list of two only by the type and shape that it
expects. `save` put a file in the place of the list that gave the filter its length.

**Fix.** An element may be written `{ re = 1, im = 2 }`, which has one meaning, and Python writes that. It is refused for a real table
or stream. `save` writes a table that was listed as a list again.

**Tests.** `tests/clients/test_python_arguments.py`.

**Cost.** In Python, two numbers given to `delayed` are always two tokens, as its documentation said. One complex value is written `3+5j`.

**What was tried and failed.** Nothing.

## Attacks

By an independent tester, on real processes.
The script that first showed the bug passes. 588 programs with complex and real tables, filters and initial tokens were built before and after the fix, and each that was accepted gave the same output after saving and loading, also with changed tables.
The only differences were the intended ones. One of them is silent: `delayed(2, [3, 1])` on a `ci8` stream was one complex value and is now two tokens, although Python otherwise writes a `ci8` as such a pair.
