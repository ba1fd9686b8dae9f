# C116: a small node with large state goes beyond `--memory` while it works off a backlog

## Status

Open. No fix was tried. No process ran out of memory, and every output that was judged was exact.

## Who found it

An independent test of the core at 69461e10. It was not run on d8f0b98b.

## How it showed, and its cause

Four nodes on two hosts ran programs with 32 MB of state. Programs were replaced, readers were away at times, and nodes were killed or wiped. The cores were crowded.
In 3 runs of 6 a node's resident size peaked 3 to 9% beyond its `--memory`, against P75: at 174 MiB of 160, and at 99 and 100 of 96.

At f363b706, one of two further runs reached 112 MiB of 96, which is 17% beyond. It passed 96 only after the faults had ended, while the nodes worked off their backlog. The peak came 9 s after the tuner had changed the plan. Both runs were ended after 200 s, before their outputs had been judged.

The cause is not traced. It needs no fault, for the marked test has none. Nor does it need forced switches: without them, and with the tuner on, one run of three reached 100 MiB.

## Tests

[test_storage_memory.py](../../checks/finds/storage/test_storage_memory.py) keeps a reader away for 30 s, replaces the program meanwhile, and forces switches while the reader catches up.
**It shows the bug only in some runs:** 4 of 8, with peaks of 97 to 99 MiB of 96. The other four peaked at 93 to 96. Four or five clusters shared two cores with other work.
Its control has 64 kB of state, and peaked at 81 to 83 MiB in three runs.

Five runs of earlier forms of the test, which killed or wiped nodes, stayed within 96 MiB. Three more, with longer outages or more state, had not ended after 170 s on very crowded cores, and gave no verdict.
