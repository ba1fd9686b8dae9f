# A73: One flipped bit in one member of etcd changes the output. The control store has no checksums

## Who found it

An independent test of the guards, at d8f0b98b. Another, of the operator's tools, broke the first fix at 4987c335.

## How it showed, and its cause

One bit of a table update's position was flipped in the database of one of three members. After a restart the update acted from 33,616 in place of 50,000, and 16,384 tokens were wrong. Neither etcd nor retune had checksums on records, and a new leader believed the first member that answered.

The first fix checked only the records, and only at an election. A flip in the head's revision made one member judge every swap otherwise than the rest, so confirmed commits existed on one member alone. And restarts in turn copied one damaged record to all three.

## Fix

Every commit writes a checksum of all records. A swap compares the head's value, and an election counts only once two members show it. The new leader takes records that fit their checksum. Every 5 s it reads all members, and repairs their heads and records from its memory. The embedded store has redb verify its file at every start. [The design](../trusting-the-control-store.md) has the other options.

## Tests

`a_flipped_bit_in_one_member_is_not_believed_and_is_repaired` and the three tests after it in [etcd.rs](../../crates/controller/tests/main/etcd.rs), and [mirror.rs](../../crates/controller/tests/main/mirror.rs)

## Cost

One more key of 32 bytes in each commit. No controller leads while only damaged members answer. One that reaches a single member of three is not elected, though a leader goes on. The leader keeps a second copy of the records in memory. Speed was not measured.
