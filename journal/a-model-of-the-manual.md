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

In the first 800 sequences: A543, a second way into A542, and a refused `remove` that offered a finished program as the next one.
