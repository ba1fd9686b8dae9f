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

**Tests.** `tests/storage/test_second_loss.py`, and two in `controller/membership.rs`.
The test of a full roster there forgot a node in doubt, which is now refused. It sets that standing by hand, and demands the same as before.

**Cost.** Plain `forget` of a node that has just died waits for its repair, and is refused if that takes over 8 s. At first it was refused at once, which broke scripts that had worked, and `test_a_whole_run_can_be_operated_over_http`.
After two losses `status` is not clear until the nodes return, are given up, or all input that they can have had is freed. That is so even if nothing was lost, as when they shared a host.
A last frame that is not full is never freed, so after such an input it takes `retune stop`.

**What was tried and failed.** At first both went by the doubts alone. An independent tester saw them warn for ever after an input had ended and been freed,
since such a doubt lasts until the limit of ingress is passed. They now look at the end of the input too. The doubt itself stays, and `in_doubt` shows it.

## Attacks

By an independent tester, on real processes.
The case that first showed the bug passes. In six runs with a second loss up to a second after the first, some with a restart of the controller, and five with spoiled copies that the survivor had to read from disk, `forget` refused and the output was exact once the node was back.
After a single loss it accepted within 2 s, whether the cluster was idle, behind a backlog, finished or stopped. One flaw showed: after two losses, `status` goes on naming the nodes even when the run has ended and all its input is freed, until `stop`.

A further tester tried the two later changes. The script that showed the lasting warning passes. After a host was lost, status still warned and plain `forget` was still refused with output unread, one frame left, a last frame that was not full, `--keep`, a second output unread, and an input still open.
After one loss, `forget` succeeded within a second, also across a restart of the controller, and all output was exact although a second disk was then wiped.
It was refused when a second node was paused or killed, or the node came back. No repair lasted the full 8 s.
