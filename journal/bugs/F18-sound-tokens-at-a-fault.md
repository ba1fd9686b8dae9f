# F18: a failed guest's reader lacked the sound tokens that share a position with the fault

**Status.** Fixed.

**How it showed.** Found by an independent tester of files and guests.
A guest had `resample` with `up = 6`, and then a stage that asserts. The error named firing 30,005, and the reader had 30,000 tokens.

**Cause.** The fault was turned into a position, and the removal turned that back into counts. All tokens of one firing upstream have the same position, so all were cut off.

**Fix.** If sound firings share the position, `Graph::with_fault` ends the outputs one position later, and limits the failed stage to the firings before the fault.
A sooner fault at the same position lowers the counts again. If no output is left, the input of that position is still kept for another guest.

**Tests.** `test_a_reader_gets_the_sound_tokens_that_share_a_position_with_a_fault` in `tests/guests/test_failing_guest.py`.
`a_fault_amid_a_position_ends_outputs_of_random_programs_without_changing_a_bit` checks random plans against the reference.

**Cost.** Protocol: such a removal is recorded as before, but gives other counts. A guest that takes over at that position makes its sound tokens again.

**What was tried and failed.** Nothing.

## Attacks

By an independent tester, on real processes.
The case that first showed it passed in all four forms. In 150 random runs with three failing guests each (state, loops, delays, joins and peeking, with nodes and the controller killed, and switches), every output equalled the reference and ended at the expected token, and the host was unharmed.
In 48 more runs a fault ended the last output, and another guest took over exactly, also after a restart of every process.
If two stages that feed one join fail at the same position, the error may name the later firing (7 runs), though the tokens are right.
