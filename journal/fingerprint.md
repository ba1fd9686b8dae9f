# A fingerprint of the graph

2027-01-08. The controller commits a hash of the run's graph. A process whose own graph differs does not take the view.

## The problem

Every process builds the graph from the program's text, and nothing compared the results. Two builds with the same protocol could fold or number stages differently, and so give one name two values.
This was found by reading, and has not been seen. The simulator stages it with a node that restarts with other initial tokens.

## Choices

They were weighed on paper.

- **What is hashed.** The `Debug` text of the graph would cover each stage's arguments, but any renamed field would refuse every stored run. So the fields that give names their meaning are listed,
  and a constant stands for the arithmetic. It must be raised by hand. `tests/upgrades` pins the fingerprint and the outputs of a stored run.
- **One hash, of the amended graph.** One for each program would grow with the guests, and would miss two builds that apply a removal differently.
- **A node that differs keeps its old view.** It used to take a view whose program it could not build, and stayed up with no run. To exit would have its supervisor restart it again and again,
  and each restart puts it in doubt. With no view it frees no block and answers no scan. It says why in its heartbeats, and is marked down like a node whose disk has failed.
- **A run from before fingerprints** gets one from its first leader, since nothing else is known of its graph.
