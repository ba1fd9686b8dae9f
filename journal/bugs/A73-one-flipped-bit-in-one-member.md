# A73: One flipped bit in one member of etcd changes the output. The control store has no checksums

## Status

Open. The fixes that are suggested below are untried.

## Who found it

An independent test of the guards, at d8f0b98b.

## How it showed, and its cause

### One flipped bit on one of three members of etcd gives wrong output

Wrong answer. P2, P5, P38, P59. One ordinary fault, and then a planned restart.

A table is updated at position 50,000. One bit of that position flips in `member/snap/db` of the first member. The other two are sound.
After `down` and `up`, or a rolling restart of the controller and the nodes, the update acts from 33,616. So 16,384 tokens are wrong, and no command fails.
After a restart of the controller alone, `tables` listed 33,616 while the nodes still used 50,000. The bit was chosen. It repeated 3 of 3 in each of the two ways.

Cause: etcd's database has no checksums on values, and retune's whole records have none either. `Etcd::load` (controller/src/store/etcd.rs) believes the one member that answers.
`View::from_entries` takes whatever decodes. By the code, the other sections are as open, such as the marks and the subscriptions.

Fix: seal each record with a checksum. On a mismatch, read another member, and name the damaged one.

Tests: `test_guards_flipped_bits.py`.

## Tests

- [test_a_flipped_bit_in_one_member_of_etcd_changes_no_output_after_a_rolling_restart](../../checks/finds/guards/test_guards_flipped_bits.py)
- [test_a_flipped_bit_in_one_member_of_etcd_changes_no_output_after_down_and_up](../../checks/finds/guards/test_guards_flipped_bits.py)
