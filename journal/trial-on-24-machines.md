# One crossing on 24 machines

## The questions, written before the machines were borrowed

On one machine every link is loopback, which is nearly free and never queues. So these cannot be answered there:

1. Does keeping a copy at home sustain twice what bccd3e95 does on the same machines, encrypted and on disk?
2. Do grants without offers, and short grants, hold on links that queue and drop? Unasked sending collapsed on such links before.
3. Does 200 MB/s a machine hold with a fifth of the nodes slowed and one killed, when gathering a late frame costs real link time?
4. Where does a machine's processor time go at its limit?

They need enough machines for every node to hear from many senders at once. Earlier figures were taken on 24 of 4 cores, so we use that size, and three small ones for control and readers.
