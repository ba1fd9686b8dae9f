# Python's outputs, and transposed arrays

2027-01-08. Figures are core-seconds a GB of input, from `python bench/features Python`, on a crowded Zen 5. Each gives the best and the worst of three rounds.

## The problem

`Program.run` gathered each output in a growing vector and then copied that into a `bytearray`, so each byte faulted in twice, in small pages.
And NumPy makes a transposed array of complex bytes contiguous two bytes at a time, which took 3.3 to 3.5 by itself.

## The changes

| change | case | before | after |
|---|---|--:|--:|
| An output is reserved whole, in huge pages, and Python takes it over by the buffer protocol. | an echo, whose output is as large as its input | 1.86 to 1.99 | 0.30 to 0.97 |
| | voltage beams | 5.77 to 6.16 | 3.21 to 3.29 |
| The crate `strided` reorders the array. | the copy alone, in four runs | 3.3 to 3.5 | 0.31 to 0.41 |
| `send` also reorders only 512 KiB at a time. | `send` of a transposed array | 4.40 to 7.76 | 1.30 to 1.44 |

A contiguous array took 0.96 to 2.49 to send.

**Wrong guess:** we took the faster copy for the whole cure. With it alone, `send` still took 6.15 in its one run. The likely cause is the first touch of a second array as large as the first,
which is at times very slow on this virtual machine. Pieces need no such memory.

Outputs do not come from the buffer pool, because a script may keep many small arrays, and each would hold a whole page.
Arrays that run backwards or repeat along an axis are still left to NumPy.
