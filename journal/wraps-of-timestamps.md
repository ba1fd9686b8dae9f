# In which wrap a timestamp lies

## The problem

A counter of 40 bits at 1,712 MHz wraps in 642 s, and a packet does not say how often it has. Live digitisers are where the time puts them. A playback goes on where the stream stands.
Each rule that assumed one kind of sender misplaced the other kind's samples, and flagged them as real.

## Options

| rule | outcome |
|---|---|
| Up to 15/16 of a wrap beyond the stream | Misplaced live senders: [A64](bugs/A64-an-unset-array-clock-guesses-a.md), [A88](bugs/A88-a-wrap-is-guessed-without-a-start.md). |
| Nearest to the time of day | Misplaced playbacks: [A87](bugs/A87-the-time-of-day-misplaces-a-playback.md). |
| Refuse whenever the two differ | Not built. It would refuse live senders after every outage of half a wrap. |
| Refuse each packet that matches neither | Not built. Refused senders run on, and within a wrap they pass the stream's end and look like a playback. |
| Where the two differ, take the one that the first packet matches to 2 s, or else refuse the whole series | Chosen. An independent test showed that the refusal must also outlast a later agreement of the two. |

`--origin-time` and `--playback` state the kind of sender. Both stay true for the whole run, so they are safe in a script. A flag that gave the senders' present position would not be.

## What no receiver can tell

A playback looks live if it pauses for a whole number of wraps, to within 2 s, and its next heap is lost too. With no time to go by, live senders look like a playback if they are first heard within 2 s of a whole number of wraps from the stream's end.
With a time that is over 2 s off, they do within `--wait` of it. That was 2 s too, until an independent test hit it. The flags settle all three.
