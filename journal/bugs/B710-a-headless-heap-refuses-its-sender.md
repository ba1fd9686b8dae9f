# B710: A lost packet that was no descriptor refuses a sound sender

## Who found it

An independent test of the input path at 09c47c97, on real processes.

## How it showed, and its cause

A sender described itself once and sent heaps of one packet. Then the first of a heap's two packets was lost, and its antenna was zeros for good. The fix of [A402](A402-descriptors-in-part.md) took any tail with no pointers for descriptors.

## Fix

It is mended for heaps of samples. A tail is let pass if its heap has just the size of the sender's last heap of samples, its last heap of descriptors had another size, and it has no trace of a descriptor.

It is open for other heaps, such as a table. The tail of a table is the same whether new descriptors came before it in the lost packet or not, and spead2 puts them just there. Believing every tail with no trace would bring A402 back. What is left to try is to salvage such a sender as undescribed fragments, which `dump --layout plain` reaches.

## Tests

[descriptors.rs](../../crates/formats/tests/main/spead/descriptors.rs) for samples, and [test_input_headless_table.py](../../checks/finds/input/test_input_headless_table.py), marked, for a table

## Cost

A heap with new descriptors is missed if it happens to have just that size, and nothing that arrives of it shows them.
