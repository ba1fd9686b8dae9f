# A110: A gateway takes back the wrong samples if two sockets send for one antenna

## Who found it

An independent test of the fix of [A95](A95-unheard-descriptors.md) at 69461e10 found the first and third case. The second was found by reading, and then shown on real processes.

## How it showed, and its cause

A second sender had another layout, and said so within 2.5 s.

- Each of its packets came after the sound sender's, so none was placed. Yet 47,104 sound samples became zeros, since the antenna was judged by its last sender. That breaks P79.
- If some of its packets came first and the sound sender sent last, they stayed in the stream as real. That breaks P106.
- If it had borrowed the descriptors of another socket of its host, its own were not waited for, and 576 stretches were misread.

## Fix

A second sender counts only once a packet of it could get in. An antenna is judged by its last such sender, and by all whose descriptors are awaited. Only a sender's own descriptors end that wait.

## Tests

[test_new_senders.py](../../tests/gateway/test_new_senders.py)

## Cost

Senders whose descriptors come from another socket now delay output once, by up to 2.5 s, like those that have none. A lone gateway that is killed meanwhile loses what it holds, which is [B89](B89-a-kill-while-descriptors-are-awaited.md).
If both senders got samples in, all the antenna's open samples are still salvaged as doubted.
