# C52: an interrupted `submit` left a run that took input and never made output

**Status.** Fixed.

**How it showed.** Found by an independent tester of the clients.
`submit` was killed during the upload of its tables, or its HTTP caller hung up. The run stayed `loading` for good. `feed` was
acknowledged, no output came, and only `stop --discard-unread` ended the run, which lost that input.

**Cause.** The run is committed first, and its tables then come from the submitter's memory. Nothing noticed that the submitter had
gone, and sources did not wait for the run to start.

**Fix.** A client opens no source while the run is loading. The submitter tells the leader every second that it is still there. After 8 s of
silence the leader drops a run that is loading, if some table is on no node and no source has been opened.

A new leader counts the 8 s from when it takes over. At first it did not, and a run stayed `loading` if the leader changed too.

**Tests.** `tests/control/test_interrupted_submit.py`.

**Cost.** Protocol. A `submit` that is paused or cut off for 8 s during its upload fails, and must be repeated. A source that is opened
during the upload waits for the first plan.

**What was tried and failed.** Nothing.

## Attacks

By an independent tester, on real processes.
The case that first showed it passed in all its four forms. Of 32 submits that were killed, interrupted or paused at random, 28 ran and gave exact output, and 4 were dropped after 8 s.
A live submitter kept its run through pauses of up to 14 s, a restart of the controller, and a start that took 52 s over a slow link, during which a source waited and then fed.
One crash of the controller during an HTTP submit still leaves the run `loading` until somebody stops it (3 of 3), since the controller is then the submitter too.
With the last change, the script for a crash during an HTTP submit passes in all three forms. A live submitter kept its run when the controller was restarted at once or after 12 s, and when it was itself paused for 6 s of that restart.
A further change of leader left each of those runs running.
