# Leads

Suspected faults that were tried, and why they are none.

## Changes and files

- **Removals can leave a run with no output.** It takes `--discard-unread` on the last guest while an older output has yet to end, which the manual allows. On real processes the later input was kept, `status` said so, a plain `stop` was refused, and a new guest read all of it: [test_no_output_left.py](../tests/guests/test_no_output_left.py).
- **`set` on a replaced program's table does nothing.** It is refused, and the refusal names the new table: [test_tables_after_replace.py](../tests/guests/test_tables_after_replace.py).
- **`read --to -` into a deleted file succeeds.** This was judged by reading. A temporary file with no name is an ordinary standard output, and its owner can still read it, so a refusal would be the fault.
