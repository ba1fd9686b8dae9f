# One forebear for each table

Live tables were lost or overruled in five ways at 572a65b0 (A469, A470, A510, A512 and A513 among [the bugs](bugs/README.md)), after A124 had been the first.
`replace`, a mend, `remove` and the move of a queued scan each worked out for itself which program came before, and they disagreed.

## The design

[forebears.rs](../crates/protocol/src/controller/progress/forebears.rs) answers one question: which table of this name is in force as this guest takes over? It looks only at a graph and its succession, and each order gives it the one that the order leaves.
After every order the leader asks again for each queued scan, and compares with the answer from before. So there is no code for "a mend comes between" or "a scan is cancelled".

The answer is written down as copies of versions, in the order's own commit. Nodes, `status` and histories read only those, so they cannot disagree.

| option | verdict |
|---|---|
| Mend each of the five places | It would have left A541 and A542, which are the same mistake elsewhere. |
| Store only links, and have nodes and histories follow them | The succession changes after the horizon has passed parts of it, and forgotten guests leave it. Every reader would need its history. |
| Give a queued scan its own contents back when its new forebear has nothing live | The nodes have dropped them, and to keep them takes room for a third copy of the weights. The scan keeps what it has inherited, which the user did set. If that was for a scan which will never run, the `remove` is refused (A703). |
| Rewrite a queued scan's first version, if it starts beyond the horizon | A saved history takes all before the horizon to be final, which is how A515 came about. New versions go at the horizon. |
| Refuse a scan that cancels one for which a table was set | Not built. A cancelled scan never runs, and one position earlier it had always been passed over. `--carry` gets its table. |
| Count every `set` as live, even one back to the first contents | A replacement without that table would be refused where it was not before. |

Contents alone cannot tell a default from a choice, so a new section of the store has each table's *intent*. A stored link without one is taken to be a default.

## Wrong guesses

- The first draft let a guest that borrows the gains skip them only when it took over. [The model](a-model-of-the-manual.md) queued such a guest, put another before it, and found the gains applied twice.
- It also took an output to be in use until its end. Beside a long sum, the quick output then seemed to have ended long before. It now goes by the turn of the scan's last token.
