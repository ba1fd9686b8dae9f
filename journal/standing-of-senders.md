# A sender's standing

## The problem

A sender was believed when its packet arrived, unless that process happened to know better. Five bugs came of it: [A402](bugs/A402-descriptors-in-part.md), [A403](bugs/A403-open-samples-stayed-real.md),
[A410](bugs/A410-heaps-that-name-no-antenna.md), [A481](bugs/A481-a-refusal-is-forgotten.md) and [A483](bugs/A483-vdif-at-another-rate.md).

## The rule

A sample is flagged as real only if its sender is in good standing when its frame is sent on. Every fall in standing is a verdict, so each gets the same three things: the open samples are taken back, linked gateways learn of it, and the [handover note](handover-notes.md) keeps it.

- **Descriptors that came in part** are a verdict that names the heap. So is the tail of a heap with no pointers, from a described sender whose samples never come so. A gateway that has just heard that heap whole overrules the verdict, so a standby still covers a lost packet.
- **A VDIF thread** at another rate is a verdict too. It has the stored form of a socket's, with the feed in place of the port.
- **Nodes pass a note on** after each change of the roster, and say that they are repaired only once it is on two nodes in service. Drains, `forget` and the end of doubts all wait for that word already.
- **A successor in a move** asks the nodes with an ordinary scan, and its predecessor names no edge until its note is safe.

## Options

None of the others was built. They lost on paper.

| option | why not |
|---|---|
| Nodes report each note's key, and the leader commits the newest, as for a table | It needs a stored section, a field in each heartbeat and a way to fetch. The word "repaired" does the same with no new message. |
| Put the refusals into the slice's record | A refusal must be kept with no controller, and a record is too small for a thousand. |
| Every source that takes a turn reads the note | Only gateways have one. Suppliers would ask every node with each move. |
| Suspend a sender only in the gateway that missed the packet | Its successor would find the socket in the record as fitting, and misread it. |
| Believe no VDIF thread until a second has ended rightly | Every start would lose up to a second of right samples, or hold the output that long. |
