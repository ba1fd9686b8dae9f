# Zeros for an absent source

2027-01-04. Zeros are written by a *filler*, which is an ordinary new incarnation of the source, run beside the leading controller.
It commits where the zeros lie before it writes any, and that record binds every later incarnation.
It is off unless the operator or the program asks for it.

## The problem

Every output needs every antenna, so one dead source stopped the whole array until somebody brought it back. Going on without it must not break
the rule that a position has one content for ever. The hard part is the edge: the controller does not know exactly what was acknowledged, since the
source's last report is up to 100 ms old, and blocks beyond a gap may already have been computed from.

## Options

They were weighed on paper.

| | against it |
|---|---|
| The controller commits a position, and nodes make up zeros from there on | it needs a survey all the same to find the edge, and then serving, repair, dealing and dumps each get a second kind of block |
| The operator runs a `feed` of zeros | nothing records which samples are zeros, nothing paces it, and a stated time cannot start it |
| **A filler that is an incarnation** | zeros travel and rest like samples, although packed to an eighth |

With the last, no node knows of fills. The survey that every restarted source makes is what keeps zeros off acknowledged samples.

## What it took

- **Decide after adopting.** The filler first writes all that it found again under its own number. Only then does it commit the gaps, the last one open-ended.
  A returning source does the same, and then closes that fill at the end of what it found. Two commits cover an absence of any length.
- **Whoever comes next finishes the job.** A filler may die with gaps among its zeros. Any later incarnation writes them before it lets its caller in.
- **A fill overrules what its survey missed.** A survey may miss one node. A later one may then find a lone block there: the old source's samples inside the fill,
  or the filler's zeros beyond its end. Adopting either would make the record false, so such blocks are [overruled](bugs/A8-overruled-blocks.md), as after any restart of a source.
- **Fill as little as output needs.** The filler follows the slowest source that is present, not a clock.
- **Blame only the source.** The stated time runs only while the source trails another and has nothing on its way. One that is waiting for slow nodes, or surveying, says so in its reports.
  A new leader allows three seconds for sources to find it, and a paused one does not count its pause.

## How we know

The simulator's observer treats zeros as one more variant of the input. At every commit it holds the record against all that was acknowledged or computed from, and
every output is compared with the reference. Its tests kill fillers and leaders, pause nodes so that gaps arise, and add an absence to the drawn faults; 564 such seeds passed.
Those tests did not notice when the rule for blocks that a survey missed was taken out, so one more stages that case, and fails without the rule.

## Not done

A slice that was never opened is filled only on the operator's word, because the controller cannot know how its sources would have divided it.
One process writes all zeros, which is an eighth of the absent sources' traffic. That has not been measured at the array's full rate.
