# A122: A block that was overruled in part could still count as replicated

## Who found it

An exhaustive search of a model of one block, made for another design of the block path. A unit test confirmed it at c374c22e. It is a case that the fix of [A8](A8-overruled-blocks.md) left.

## How it showed

A source flushes the start of a frame, and then sends the whole frame, which only one node stores. The source is replaced. Its successor's scan passes over that node, and adopts only the flushed start.
The node has not heard of this, and repair copies its block to a partner. The partner takes it, and its receipt makes the node count the whole block as replicated.

On real processes, c374c22e failed with every successor:

| successor | what happened |
|---|---|
| `fill` | The reader got the first source's samples, where the record says zeros. |
| a source that sends other samples, or closes the stream | Either it was refused as it opened, because "the cluster already has other bytes". Or it was told to go on after the flush, while the reader got the first source's samples beyond that. |

In the simulator a replaced source that is still running was also told that the whole frame was acknowledged, if the node relayed the partner's receipt to it. Those samples were then lost.

## Cause

A node refuses the copy of a block of which nothing stands, and that is what keeps the node that was missed from settling it. But it must take a block of which a part stands, because that may be the only copy left of the part.
Its receipt then names the whole block, and said nothing of the adoption. Only a race protected the stream: the view usually reaches the missed node before the receipt does.

## Fix

A receipt already said under which roster it counts. It now says which view its reader must have, in `needs_view`. That is the roster's version, or the view in which the holder learned that one of its blocks is overruled in part, if that is later.
Every receipt of that node has it, whatever block or message it is for, so no path can leave it out. Whoever has that view knows how much stands, and settles no more. A replaced source learns from it that it is fenced.

Three places count receipts: repair (`Stored`, `Compare` and `Compared`), a holder that a source shows two receipts, and the source. Each now compares `needs_view` where it compared the roster.
A gateway's standby, a filler and a renewed source all adopt through the same code as a restarted source, so this covers them.

## Other cures

These were reasoned about, and not built.

| cure | why not |
|---|---|
| An adoption that ends within a frame makes a new roster. The model holds with this, and no message changes. | A new roster voids every scan and inventory poll that is under way. Sources that restart together would then adopt one poll after another, and any feeder could keep a drain or a repair from ending. |
| The partner refuses the copy. | The part that stands could then never get a second copy, if the successor dies before it writes. |
| The partner takes the copy, but gives no receipt. | Two holders that both know could then never pair, so the block would count as single, and a doubt would never end. |
| Every receipt asks for the view of the latest adoption. | One source's restart would delay the acknowledgements of all others. |

## Tests

- Real processes: [test_overruled_in_part.py](../../tests/ingest/test_overruled_in_part.py) holds the copy in a relay until the successor has adopted. All three cases fail at c374c22e. A gateway's takeover is not staged by itself.
- Simulator: `Fault::OverruleInPart` stages the race with a source, a filler or a zombie, and counts the receipts that reach a node which has not heard.
  A new invariant says that no node calls a block replicated that the control store overrules in part. The two tests are in [copies.rs](../../crates/sim/tests/main/copies.rs), and `cargo xtask plant overruled` has a bug for each.
  With the fix undone, all 48 seeds of the first fail, and 22 of the second's 48.
- Unit tests in [ingress.rs](../../crates/protocol/src/node/storage/ingress.rs) try each of the four messages that can settle a block, and a holder that is told late or restarts.

The drawn seeds had never met it. It needs a flush, a block on one node, a scan that misses that node and a late view, all within the 3 s before the node is marked down.

## An independent test

A reading of the fix found [A127](A127-a-receipt-for-an-overtaken-block.md). Two campaigns on real processes found nothing more. They ran 09a1afde, and had A127's fix for their last 12 minutes.

| campaign | c374c22e | with the fix |
|---|---|---|
| The staged race, drawn with a paused first source, a second successor, a drain, the right to feed alone, and restarts of a partner, the missed node or the controller | 54 of 72 had wrong output or a refused successor | 0 of 72 |
| Random faults on 3 to 5 nodes and two controllers, for half an hour | 0 of 33 shorter runs | 0 of 58 |

In the second, every source flushed parts of frames and sent bytes of its own. Sources were killed, paused, replaced or filled, while nodes were paused, killed, cut off, drained or told late, and leaders were lost.
Its 862 sources had 7.8 million tokens acknowledged, and 409 began inside a frame. Three readers, one of them after a restart of all nodes, and 233 dumps agreed with each other and with every acknowledgement.
It never hit A122 in c374c22e, so it shows only that the fix has broken nothing there. Neither build hung. After the last fault, the stream ended within 3.7 s at c374c22e and 5.1 s with the fix, on a crowded machine.
Gateways, lost disks and write-offs were not tried.

## Cost

Protocol: a receipt has one more number, of a few bytes. Nothing that is stored changes. A node that has no such block asks for no newer view than before.
