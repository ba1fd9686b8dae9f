# C44: one fault could make a source with only the right to feed wait until a node returned

## Status

Fixed. Nothing acknowledged was lost, and no answer was wrong, but a gateway's buffer would have overflowed. It came with the fix of [A22](A22-two-faced-source.md).

## How it showed

Found by an attack on the fix of [A22](A22-two-faced-source.md).

In the simulator, output was as late as the fault was long, where a member's was under a second late:

- The leader was cut off from two of four nodes, or from three of six, which the source still reached.
- One of two hosts was lost, each with two nodes.
- One of three hosts was lost, long after a juror on another had restarted.

By reading, so it was if one of three hosts had most of the nodes, and was lost.

## Cause

In each case the jury lost its majority, and the survey for a new one had to wait for two nodes in doubt. A juror lost its seat when it was only marked down.
A jury was judged by its nodes and not by its hosts. And no jury of three or five can outlive either of two hosts.

## Fix

All of it is in `view/jury.rs`.

- Only a restart costs a juror its seat. The same process has forgotten nothing, so it votes although it is marked down. The source gives such jurors 3 s before it renews.
- On two hosts a jury has four nodes. Once only half of it is left, the leader names one of those its *chair*, and any half with the chair is a quorum. That is done once, so any two quorums still meet, and no survey is needed.
- Of the juries of three, four and five, the one is appointed that can best spare a node and a host. A jury is renewed whenever a new one would be better by that measure, and no node is in doubt.

## Tests

The three tests `a_source_goes_on_while_the_leader_is_cut_off_...` and `a_source_goes_on_after_the_loss_of_...` in the simulator's `juries`. Their scenarios were run before the fix, with delays of 12 to 21 s.
Unit tests in `view/jury.rs`, of which one tries every way to name a chair. `clients/test_juries.py` has the two hosts on real processes; that was not run without the fix.

`a_jury_that_can_spare_a_juror_is_kept` drew its hosts, and on some of them a renewal is now right. It runs the same seeds with one host, and again with five.

## Cost

The view's format has changed. A node's restart rewrites the view's sources, if it was a juror. A jury of four waits for three votes.
There are more renewals, such as when a cluster gains its second or third host. On real processes with little backlog, one held up input for about 0.1 s.

Input waits after the loss of one of two hosts until a controller has marked its nodes down. A source still waits if it is cut off from most of its jurors ([C104](C104-cut-off-from-the-jurors.md)), and after the two faults of [C34](C34-one-crash-and-a-restart.md), unless its jury has four or five nodes.

## What was tried and failed

A jury of four on any four nodes would outlive more double faults. But every block would wait for three votes, and with it one rough seed of the simulator's `names` was 2.1 s late, against a limit of 2 s.
To renew as soon as a juror is drained was dropped, since the pause would fall into the drain's switch.

## Attacks

- **Only read, and nothing found:** two quorums that do not meet. A node follows only committed views of one lineage, so two leaders cannot show it two chairs, and a stale view knows only fewer quorums.
  The commit that lets a new process in also takes its seat, whatever its disk holds, and also if it reuses a freed number. No juror votes for an incarnation before its adoption, so no vote passes from one jury to the next.
  Like every adoption, a chair relies on a control store that is not rolled back unnoticed.
- With the old sizes of juries and the old rule for renewal, three of the unit tests fail.
- **The changed test** is as strict where a jury can spare a host, but had lost the case of two nodes on each host. `a_jury_that_has_come_to_depend_on_one_host_is_renewed_once` now runs that on the same seeds.
