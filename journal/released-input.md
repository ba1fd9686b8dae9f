# What to answer when released input is sent again

## The problem

A position keeps its content for ever, and a source that sends other bytes must be refused. But the nodes release input once its output is
confirmed, and then there is nothing to compare with. The writer acknowledged such tokens unseen ([A31](bugs/A31-stray-freed-before-it-was-compared.md)).
One seed in 20,000 showed it, and only because of a stray. The common case never showed, since the simulator and the benchmark's forger both excused
acknowledgements below the floor: "nothing can come of it". That was a wrong guess. An acknowledgement tells the caller that it may forget its samples,
so `feed --at 0` with the wrong file reported success for samples that were in no output.

## Options

| Option | Verdict |
|---|---|
| Keep the checksums of freed strays | Built first. It cannot judge a part of a stray, and covers no other input. |
| Keep a hash of every frame for ever | Not built. It grows without bound, and still cannot judge a part of a frame. |
| Refuse all released tokens | Not enough. A source cannot skip a stray, and a stray can be released as soon as the gap before it is filled. So an honest gateway would fail at random. |
| Keep the strays' bytes, and refuse the rest | Chosen. The writer has fetched each stray already, so it costs no traffic. |

## Who may skip

The manual says to continue a file that has grown with `--at`, and to repeat `feed --count` after a crash. Both send old samples again, and must keep working.

- A file that begins with the one that was fed last, in the same place, is known by the feed's log. Its released part is skipped.
- A count without `--at` goes on with its own numbers, as the sky does.
- Anything else fails and names the first sample that is left. A user cannot easily cut a DADA file there, so `--skip-released` says that the overlap is known to be right.

The design had the client catch `Released { end }` and start again at `end`. But the floor rises while the client compares, so it could fail again and again,
with a new incarnation each time. Instead the client says beforehand up to where released tokens may be left out. Samples that the nodes still have are compared either way.

Matching earlier files of the log was left out. The log records the position of only the last file, so it cannot show that the others lie end to end.
