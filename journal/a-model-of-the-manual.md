# A model of the manual

371 random runs on real processes compared 83 million tokens, and met none of the five bugs in carrying tables over. They took the expected tables from the cluster's own history. The simulator's operator drops every table.

[manual.rs](../crates/sim/tests/main/orders/manual.rs) is told only the orders. It says which must be refused, and computes every output with its own few lines of arithmetic. It uses no code of the product.
[drawn.rs](../crates/sim/tests/main/orders/drawn.rs) gives the same orders to the production controller, nodes, sources and readers: queued, cancelled and removed scans, mends, guests that borrow streams, inputs of two rates, `--carry`, `--drop`, and changes of leader during an order.

| option | verdict |
|---|---|
| Real processes | An order on a stream at rest can wait 10 s, so 10,000 sequences would take days of cluster time. |
| The simulator's own world | Its observer is built on the cluster's amendments, and its scenes cannot stage one order after another's reply. |
| A perfect network that the test steps by hand | Chosen. It also stages the races of B518, A516, A414 and A473 exactly. |

## What it does not judge

The model does not know the horizon or which contents the nodes have dropped. So it accepts a refusal for lateness or for those, and counts them. It has one table in each program, and no best-effort guests or files.
The same author wrote the model and the rules' new code, so a rule that is wrong in the manual is wrong in both.

## What it found

| sequences | failed | why |
|---|--:|---|
| 0..800, as the model was written | 34, and then 0 | A543, a second way into A542, a refused `remove` that offered a finished program as the next one, and the model's wait for a fault. |
| 100000..110000 | 16 | C545, A546, a sparse input that was handed over late (see A543), and three mistakes of the model. All but C545's seed, 107678, passed once the others were mended. |
| 300000..302000, with C545 still open | 1 | Seed 300476 hangs. Its orders are those of C545, but it was not traced. |

**The last mend, C545's, has been through no such run.** A clean run of 10,000 fresh sequences is still owed, and should begin with those two seeds. It takes about 50 core-minutes.
The model has not been run on the code before these fixes, so it is not known how many of their bugs it would have found.

## A lead that is left

A `switch` once returned just after a change of leader, and its plan was undone 6 s later. A plan that was kept can still be undone while readers guard it, as [the manual](../docs/plans.md) says. It was not staged.
