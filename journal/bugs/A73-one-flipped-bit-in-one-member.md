# A73: One flipped bit in one member of etcd changes the output. The control store has no checksums

## Who found it

An independent test of the guards, at d8f0b98b.

## How it showed, and its cause

One bit of a table update's position was flipped in the database of one of three members. After a restart the update acted from 33,616 in place of 50,000, and 16,384 tokens were wrong. Neither etcd nor retune had checksums on records, and a new leader believed the first member that answered.

## Fix

Every commit writes a checksum of all records. A new leader reads members until one fits it, logs the damaged one, and writes the damaged records again. The embedded store has redb verify its file at every start. [The design](../trusting-the-control-store.md) has the other options.

## Tests

`a_flipped_bit_in_one_member_is_not_believed_and_is_repaired` in [etcd.rs](../../crates/controller/tests/main/etcd.rs), and [mirror.rs](../../crates/controller/tests/main/mirror.rs)

## Cost

One more key of 32 bytes in each commit. No controller leads while only damaged members answer. Speed was not measured.
