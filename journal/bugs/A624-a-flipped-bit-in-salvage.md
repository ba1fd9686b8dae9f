# A624: `dump --salvage` merged a flipped bit, and damage hid all later records

## Who found it

An independent test of the clients and connectors at 8602a251.

## How it showed, and its cause

One bit of a salvage file was flipped, and the dump had the wrong sample. The writer computed the checksums of IP and UDP, but the reader ignored them.
The reader also went from record to record by pcap's lengths, so a damaged one ended the file, with an error or in silence.

## Fix

The reader knows a record by its two checksums, and ignores pcap's lengths. After damage it tries each byte until a sound record begins. The dump warns of the damaged stretches.
One of them may have been the note of a contradiction, so samples without descriptors then go to the `.doubted` file.

These checksums have 16 bits. They catch any one flipped bit, but miss about one in 65,536 records with random damage. A digest in each fragment would be stronger, but would not cover the files that exist, and would slow the thread that limits how fast a gateway salvages. It was not tried.

## Tests

`a_flipped_bit_costs_at_most_its_own_record_and_never_in_silence` in [salvage.rs](../../crates/formats/tests/main/spead/salvage.rs), and [test_unsound_salvage.py](../../tests/gateway/test_unsound_salvage.py)

## Cost

A dump computes the checksums.
