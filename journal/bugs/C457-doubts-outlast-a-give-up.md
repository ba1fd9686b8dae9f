# C457: After a give-up, one dead machine needed a person

## Who found it

An independent test of the input path at 572a65b0.

## How it showed

Two nodes died and were given up. Long after repair, the machine of a source died, and its successor waited for another `give-up`.

## The cause

Nodes that were written off stayed in doubt until a source restarted, so no further node could be spared.

## The fix

Their doubts end once repair is done and the census misses nothing that output needs.

## Tests

`test_one_more_dead_node_needs_no_person_after_a_give_up` in [test_giving_up.py](../../tests/storage/test_giving_up.py).

## Cost

None.
