# Fenced ends

[A61](bugs/A61-readers-pass-the-end-of-a.md) showed that no lead in time keeps a reader from passing an end.

| option | verdict |
|---|---|
| Poll more often | A batch can always come between the last poll and the commit. |
| End no sooner than the tables' horizon | A run with fixed tables has none. |
| Hold all input during the commit, as `stop` does | Not built. A leader that died meanwhile would stop ingress. |
| Fence the ending outputs at the nodes | Chosen. Input and other outputs go on. |

The leader puts the fence in the view, waits until every live node reports that view, and only then polls. One round is not enough: a node that answers early could take input which a node that hears late would serve.
If the input has passed the fence, the attempt is repeated with twice the lead.

The view's released encoding has no room for a new field. So the fence travels as a last entry of the amendments' log, which is taken off on reading and counts as no revision.

## The simulator's checks

[Its scenes](../crates/sim/tests/main/fences.rs) have a burst after a rest, a slow commit, and a replacement that fails.
With every end taken for clear, a reader passed its end in 6 of 192 seeds. With no input kept, 25 of 48 seeds freed input that had no output.
