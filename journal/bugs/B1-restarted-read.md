# B1: restarting `read` cut confirmed output off `.fil` and `.dada` files

**Status.** Fixed.

**How it showed.** Found by the review of a789985, in its part on the clients.
A reader that was killed and started again at once shortened every beam's file, and then failed with "output N
is gone". One file that had been cut short cut all the others, and the name of another subscription emptied them.

**Cause.** `Recording::to_file` took the number of safe tokens from the committed view, which trails what the controller has
heard. It cut the files to that, and to the shortest, before it subscribed.

**Fix.** The provenance says how many tokens are synced, and is itself synced before they are confirmed. So the point at which a
recording goes on no longer depends on any subscription. `Target::resume_point` finds that point and changes nothing. Only when
the cluster has granted it is the unsynced tail cut off, for `.npy` too. A file that is shorter than that point, or that no longer
begins with the spectrum that was written to it, is refused, even with `--force`.

**Tests.** `tests/formats/test_recordings.py`: the four original cases; a recording in each format that is killed
again and again, with a slow controller, and must equal one that never was; a refused read in each format; a replaced beam; a tail
after `unsubscribe`; a provenance with no count.
Also a first beam that is missing, and a provenance that cannot be read, each with `--force`.
The test of kills was also run once with 400 lives for each format, and passed.

**Cost.** For beams, two more syncs (the provenance and its folder) and a read of each file's first spectrum, five times a second.
The provenance has a new table `[synced]`. One without it goes on from its subscription's confirmation, or is refused and left as
it is. A file that was cut short is no longer made whole from output that the cluster happens to hold.

**What was tried and failed.** Nothing.

**Attacks.** Recordings in all three formats were made by the binary of a789985, both killed and finished. This release refuses that one's
control store, so their run cannot go on, and the rule for a provenance with no count is not reached that way. In a new run the same
command was refused, and changed no file. The repeated kills also passed on two cores.
