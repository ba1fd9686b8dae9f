# A95: A gateway misreads senders whose descriptors it has not heard or has forgotten

## Status

Fixed. [The layout is now stated](../stated-layout.md), by a socket's own descriptors or by the operator, and nothing waits. The rest of this page is about the earlier fix, which left late descriptors open.

## Who found it

An audit of the promises suspected it at d8f0b98b. A later test showed it on real processes.

## How it showed, and its cause

It breaks P106, and takes senders with another layout than the input's. `--require-descriptors` prevents it.

- A sender's first descriptors came after a second. Its 912 earlier stretches were flagged as real. Packets wait only 0.1 s for descriptors, which are optional.
- Of 300 refused senders, 44 were believed after a restart. Only 256 refusals are saved and passed on.

## Fix

A gateway keeps 1,280 verdicts, and with a full table refuses every sender that it has no descriptors for. The full table is saved and passed on, so that needs no new form.
Until cluster version 30, each message has 256 of them, from a random place.

For the first case, no frame is closed from a new sender's first sample on, until its descriptors come or 2.5 s have passed: `probation.rs`.
If they contradict the input, its samples are taken out of the frames and salvaged. The packets are placed at once, since a longer hold in the decoder would also stop the gateway's time and its votes for the array clock.
The wait ends early when the gateway stops, or when a quarter of the buffer is full, since an overflow would cost the other antennas their samples.
A first version broke three existing tests, so it also ends in two more cases, and spares a third:

- The sender has been silent for twice `--wait`. A short burst could otherwise not be dumped a second later.
- A first standby joins. It lacks what is held, and a kill lost that although there was a standby.
- A lone gateway takes nothing back for descriptors from another socket, which may be a stray.

No wait is enough for all senders. Until its descriptors come, a sender's packets are exactly those of a sound one that has none, which the manual allows.
Only `--require-descriptors` ends that. It is not the default, since it refuses all firmware without descriptors.
A standby also supplies such samples at once to an active gateway that does not hear their sender, as P104 demands.

## Tests

[test_beliefs.py](../../tests/gateway/test_beliefs.py), [test_new_senders.py](../../tests/gateway/test_new_senders.py) and [scripted.rs](../../crates/gateway/tests/main/scripted.rs).
The marked test demanded a refusal of input that is also a sound sender's. `test_samples_before_the_first_descriptors_are_real_only_if_the_layout_is_stated` replaces it, and runs both senders with and without `--layout`.

## Cost

Output pauses once, for up to 2.5 s, when a gateway first hears a sender that has not described its samples. A lone gateway that is killed meanwhile loses what it holds, which is flagged: [B89](B89-a-kill-while-descriptors-are-awaited.md).
After 1,280 refusals, senders without descriptors are salvaged until the file of refusals is deleted.
