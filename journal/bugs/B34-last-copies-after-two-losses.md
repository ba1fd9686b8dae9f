# B34: `forget` and `status` overlooked the node with the last copies

**Status.** Fixed.

**How it showed.** Found by an independent tester of operations.
Two of three nodes died with unread input. Plain `forget` accepted the one whose disk was sound. Once that was scrapped, output stopped for good.
With four nodes and no reader, `status` was all clear after the repair, although 24 to 49 of 200 blocks were on no live node.

**Cause.** `forget` refused only if a second node was in doubt. But the last two nodes are never marked down, and so never doubted.
It also overlooked a death that had not been noticed yet, and a survivor that could not read its copy.
`status` summed what the live nodes reported, and named absent ones only if somebody was waiting.

**Fix.** `forget` no longer looks for a second loss. It accepts a node only once its doubt has been cleared, and every table in force
and the snapshot are on a node that answers. After a second loss, `status` names the absent nodes and counts them as stale, which
the metrics and the rule for maintenance already heed.

**Tests.** `tests/regressions/storage/test_second_loss.py`, and two in `controller/membership.rs`.
The test of a full roster there forgot a node in doubt, which is now refused. It sets that standing by hand, and demands the same as before.

**Cost.** Plain `forget` of a node that has just died waits for its repair, and is refused if that takes over 8 s. At first it was refused at once, which broke scripts that had worked, and `test_a_whole_run_can_be_operated_over_http`.
After two losses `status` is not clear until the nodes return, are given up, or all input that they can have had is freed. That is so even if nothing was lost, as when they shared a host.
A last frame that is not full is never freed, so after such an input it takes `retune stop`.

**What was tried and failed.** At first both went by the doubts alone. An independent tester saw them warn for ever after an input had ended and been freed,
since such a doubt lasts until the limit of ingress is passed. They now look at the end of the input too. The doubt itself stays, and `in_doubt` shows it.
