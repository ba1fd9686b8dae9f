# Help counts only if it was needed

The old plan is the control of a paired trial. A new plan is blamed only for the time by which its answer follows the old plan's.

## The problem

[The guard](guard.md) undid sound plans ([F53](bugs/F53-a-sound-link-is-blamed.md)). It counted every race that the old plan won, and cancelled the loser, so it never learned by how much.
But after late input or a pause both plans can start at the same moment, and the nodes put the old one first.
