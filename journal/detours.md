# Detours to the leader

2027-01-09. A client that cannot reach the leader has a node or a standby controller carry its link.

**The problem.** One cut link stopped output ([C76](bugs/C76-output-stops-if-a-source-or.md)). The horizon, the floor, marks and confirmations all depend on what clients tell the leader.

| option | verdict |
|---|---|
| Raise `ingested` from inventory polls while a source is silent | Not built. It does nothing for readers, or for a source's requests. |
| Hand the office over at a client's word | Not built. Any caller could depose leaders, and a single controller has no rival. |
| Only standby controllers carry links | Not enough. A cluster may have one controller. |
| Only nodes carry links | Not enough. A client that has just started knows no node. |
| **Both, with one connection to the leader for each client** | The leader sees an ordinary client, so no rule about order, leases, fences or acknowledgements changes. |

**Rights.** The carrier names the caller's right first, and only that message dials. The leader's network layer still counts the connection as a member's. So the carrier takes at most 32 callers and 1,000 messages a second for each right. Those bounds are judgements.

**Elections.** To a client, an election looks like a cut link. A node therefore carries links only while its own leader is prompt, and a new leader takes none for 1.5 s. A try at a node comes between two plain dials, and does not add to their backoff.

**Beside a stream.** A gateway, a trigger or a feed also has an operator, and opens sources and retrievers later. An operator takes detours only if a stream depends on it. It hands its list of nodes to each machine that it starts.

**Old releases.** A client with a view asks only at version 30. One with no view asks at random on half of its dials, after five have failed. An old controller hangs up on those.

**What is left.** A client stays on a detour until that breaks, since a try of a silent direct path would cost it 2 s. A client that starts while it reaches no controller at all cannot start. The simulator's standby controllers carry no links, so only real processes and unit tests try that half.
