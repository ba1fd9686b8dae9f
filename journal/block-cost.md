# What a block's bytes cost

**The problem.** On 200 machines, `memmove` took a fifth of the time of a node's loop and of a source.

## Records without copies

rustls copies each record twice in each direction. It now only shakes hands and derives keys, and hands those over through its interface for kernels.
The bytes on the wire are the same, and a test talks to rustls itself.

## Cold memory

A home copies a block out of shared memory with non-temporal stores, and sums it on the way.
