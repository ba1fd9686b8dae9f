# B75: A controller led from the older copy of its store while the newer failed

## Who found it

The fix of [B48](B48-the-loss-of-the-controllers-folder.md) foresaw it. No release had it.

## How it showed, and its cause

One copy was a `feed` behind. At a start the other was unplugged, not mounted or garbled, and counted as empty. The controller began a term on the old copy, and answered from it.
When the newer copy came back, the two had different histories, and the controller refused to start.

## Fix

Unless both copies agree, the controller first listens to the nodes, and changes and answers nothing. It exits if one remembers a later commit.
From a lone copy it leads 5 s after all nodes that were alive have called, or half of them have confirmed it. If the copy lists none, one must call.
From the newer of two sound copies it leads once all have called and half have confirmed it, or after 5 s. [The design](../trusting-the-control-store.md) has the other options.

An independent test at 9fe87465 found two mistakes in the first fix. It led as soon as the listed nodes had called, although an old copy does not list those that joined later.
And it demanded half of the nodes after a plain kill between the writes to the two copies, where the newer has every commit.

## Tests

`test_no_controller_leads_from_the_older_copy_while_the_newer_fails` in [test_mirrored_store.py](../../tests/control/test_mirrored_store.py), [test_store_at_a_start.py](../../tests/control/test_store_at_a_start.py), and [roll_call.rs](../../crates/controller/src/roll_call.rs)

## Cost

After the loss of a copy, `status` has no answer until nodes have run for 5 s. So it is at the first start with a new mirror. A kill within a commit costs 5 s if a node stays away. If a copy is lost and over half of the nodes stay away, it takes a person.
A commit that only the failed copy had, and that no calling node remembers, leaves no trace by which anybody could tell. That takes a fault of each copy. Speed was not measured.
