# B75: A controller led from the older copy of its store while the newer failed

## Who found it

The fix of [B48](B48-the-loss-of-the-controllers-folder.md) foresaw it. No release had it.

## How it showed, and its cause

One copy was a `feed` behind. At a start the other was unplugged, not mounted or garbled, and counted as empty. The controller began a term on the old copy, and answered from it.
When the newer copy came back, the two had different histories, and the controller refused to start.

## Fix

Unless both copies agree, the controller first listens to the nodes, and changes and answers nothing. It exits if one remembers a later commit.
It leads once all nodes that were alive have called, or 5 s after half of them have confirmed the copy. [The design](../trusting-the-control-store.md) has the other options.

## Tests

`test_no_controller_leads_from_the_older_copy_while_the_newer_fails` in [test_mirrored_store.py](../../tests/control/test_mirrored_store.py), and [roll_call.rs](../../crates/controller/src/roll_call.rs)

## Cost

After the loss of a copy, `status` has no answer until nodes run. A dead node adds 5 s. If over half of the nodes stay away, it takes a person.
A commit that only the failed copy had, and that no calling node remembers, leaves no trace by which anybody could tell. That takes a fault of each copy. Speed was not measured.
