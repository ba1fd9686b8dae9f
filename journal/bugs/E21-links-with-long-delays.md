# E21: A plan that moves few bytes is committed onto links with long delays, and stalls output

## Status

Open. Every output was exact. It has been shown only in the simulator.

## Who found it

An independent audit of eased tests at d8f0b98b.

## How it showed

Five nodes go from `dealt` to `fetched`, while each message between nodes takes up to 2 s. In 10 of 64 seeds output stalls for 0.5 to 1 s, and for under 50 ms without the switch. Those are seeds 3, 4, 5, 22, 36, 37, 39, 43, 54 and 61.
At d8f0b98b, before [the gate](../switch-gate.md), four seeds did. That breaks P4 and P141.

## Cause

In seed 3 the rehearsal runs until its timeout, and the plan is then committed with no probe. The gate judges only rates, and skips a link that needs under 80 kB/s. Nothing counts the round trips that the plan adds to an output.

## Tests

[a_switch_onto_slow_links_does_not_stall_whether_or_not_a_reader_vouches_for_it](../../crates/sim/tests/main/slow_plans.rs)

## What was tried and failed

Once a verdict was wanted, the gate had every link with more bytes probed, however few. If the shortest padding was echoed late three times, the quickest round trip was added to the plan's step in delay.
Seeds 3, 5, 22, 37, 43, 54 and 61 then passed, but 4, 36 and 39 still stalled. In seed 4 the rehearsal counted as proven while the probes were under way. They then found round trips of 0.4 to 0.5 s.
The probes also shifted the timing of `a_reader_that_is_beyond_the_cut_…`, whose seed 34 stalled for 514 ms ([E11](E11-overload-with-state.md)). So it was undone.

Untried: probe the delay while the nodes prepare, and let it overrule a rehearsal's proof too.
