# A slice's record

## The problem

A source had one note. `feed` and the gateway each overwrote the other's, the list of files dropped entries silently, and it was read only after the slice had been opened.
Independent tests at d8f0b98b showed doubled files, misplaced samples and fenced sources: [A63](bugs/A63-a-slice-forgets-what-it-holds.md) and [C79](bugs/C79-a-refused-feed-has-ended-the.md).

## The options

Only the chosen ones were built. The others were ruled out by arithmetic or by reading.

| question | options | choice |
|---|---|---|
| Where is the record? | A new section of the view would share the same commit budget, and so hold no more. Tables on the nodes would have no limit, but `feed` lacks the right to write them. | It stays in the note, as one typed value. No message changes. d8f0b98b would overwrite it, so it is written only at cluster version 30, which shuts that release out. |
| What if it is full? | A Bloom filter refuses good files at random. Refusing every further file would stop a recorder's endless series. | It drops entries and says so. Headers can still prove a file new. Other files need `--at`. |
| How much room? | Text takes about 20 bytes a file, and postcard in base64 takes 8. | Notes share half of the sources' 224 KiB, with at most 4 KiB each, and never fewer entries than d8f0b98b kept. |
| How is a large file known? | A running hash is lost with a killed feed. Sending the overlap again fails once it is released. | All of it is hashed first, on all cores. A hash list makes each prefix cost one more MiB. |
| How is it checked before opening? | A conditional open needs a new request, and still cannot know the extent before its scan. | The same pure function runs on the view, and again on what the source finds. A refusal that depends on the extent is confirmed by an inventory poll. |

## What is left

- With `--at`, bytes that contradict the stream are found only after opening while another slice has yet to open, since the input cannot be read until then.
- Python sources state no times, so they keep the record but add nothing to it.
