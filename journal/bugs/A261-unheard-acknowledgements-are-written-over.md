# A261: A successor writes over acknowledged tokens that the leader never heard of

## Who found it

A sweep of drawn faults beside a double loss, when [a run began to outlive lost input](../lost-input.md).

## How it shows

A source dies, both holders of its last blocks lose their disks, and the leader has not heard that those blocks were acknowledged. The successor finds fewer tokens than were acknowledged, and nothing is withheld.
If it sends other bytes, a reader that had the first outputs disagrees with later readers. It needs neither `give-up` nor `forget --accept-loss` if the nodes come back with empty disks.
Five of 400 drawn seeds showed it or the case that is mended below. The simulator stops such a run when the successor begins, before it writes.

## The cause

Nothing that survives tells of those tokens, and [no rule is safe and always goes on](../forgotten-nodes.md). Giving up guesses them from the deals, but only if something known is missing too, or two hosts are down.

One case is mended. In seed 100 an earlier successor had adopted 848 tokens, and readers had outputs of the last two frames. Four disks were lost, `give_up_after` ended the wait with nothing given up,
and the next successor had other bytes acknowledged from token 742 on. Giving up now includes every frame that the last adoption found and no node has.
`frames_that_only_an_adoption_tells_of_are_given_up_and_get_no_other_bytes` holds that. Seeds 99, 247 and 293 fail as before.

## Tests

`a_successor_does_not_write_over_tokens_that_were_acknowledged_while_no_controller_ran` in [lost.rs](../../crates/sim/tests/main/lost.rs)
