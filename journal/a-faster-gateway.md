# A faster gateway

## The problem

One gateway took 0.8 GB/s of 8 KiB packets, where spead2 receives 6. Offered more, it passed on a fraction of that. The goal was 5 GB/s with no loss, and no collapse beyond. **Neither is reached.**

## What was done

| change | its gain by itself |
|---|---|
| Frames are transposed and packed several at once, and their window is no longer capped at 256 MiB | Not timed apart |
| `--buffer` holds two seconds by default. A frame with a hole waits for `--wait`, which at 5 GB/s alone takes 1 GB | Not timed apart |
| The socket's buffer must hold 50 ms. The gateway forces that if it may, and otherwise warns | Not timed apart |
| Salvage is encoded on the thread that writes it, and not at all if the file is full | Not timed apart |
| A full buffer takes frames again only once a 32nd of it is free | In a staged overload, 50 freed frames of 20 packets took 800 packets before, and now at least 900. The others had lacked their first heap |
| The transposition fetches the next rows and tokens ahead | 0.34 to 0.26 core-seconds a GB in a copy of its loop, with 64 antennas. `memcpy` took 0.11. Going through a warm tile gained nothing more. Built as 7989ddd8 and taken out, since `strided` may depend on no other crate of ours, and so needs a prefetch of its own. The figures below include it |
| A frame of zeros is packed once | See the next table |
| Senders are looked up by foldhash | SipHash was about 7% of the decoder's profile. Not timed after |

## Measured

`bench/gateway_rate.py` sends coalesced packets of 8 KiB for 64 antennas over loopback, without TLS. It checks one token in 4,096 against what was sent. "Passed" is what was acknowledged as real in the last 60% of the run, since the buffer hides an overload at first.

**One core of a crowded Xeon,** which takes about 500 MB/s, was offered 850 to 900 for 12 s, with a buffer of 512 MiB. Two runs each, in turn:

| build | passed, MB/s |
|---|--:|
| c374c22e | 77, 68 |
| with the first six changes | 113, 132 |
| and the frame of zeros | 213, 223 |

**A quiet EPYC of 32 cores,** with twelve nodes in memory, for 8 s. Three runs each, in turn. The first two of the new build waited for their host's cores, for 139 and 15 s in all.

| cores | offered, MB/s | c374c22e passed | its samples missing | passed now | missing now |
|--:|--:|--:|--:|--:|--:|
| 10 | 2,000 | 93, 100, 125 | 87 to 89% | 558, 1,806, 1,921 | 41%, 3.7%, 0 |
| 10 | 3,500 | 94, 45, 20 | 96 to 97% | 339, 492, 740 | 61%, 52%, 51% |
| 10 | 5,000 | 10, 37, 15 | 98% | 791, 368, 436 | 74%, 65%, 65% |
| 2 | 2,000 | 36, 95, 81 | 85 to 87% | 274, 388, 576 | 62%, 54%, 40% |

## What stands in the way

In the run that lost nothing at 2 GB/s, the decoder took 0.89 of a core, the reader 0.52, and packing and sending 2.61. So **the decoder's one thread ends at about 2.2 GB/s,** and the reader's at 3.8.

The only profile is from the crowded Xeon at 0.7 GB/s, where the gateway took 1.8 core-seconds a GB, and the decoder 0.42:

| part | share of the gateway |
|---|--:|
| transposing | 18% |
| the kernel's copies into TCP, and its clearing of their pages | 15% |
| packing and checksums | 16% |
| the reader's copy from the socket | 7% |
| the decoder's copy into frames | 4% |
| its fingerprint of each packet, which is the first to read it | 4% |
| its other work, in some fifty functions of which none is over 1.3% | 15% |

So moving the bytes off the decoder would gain at most a half. The lanes must be divided among several decoders that share the clock, and the socket among two readers.

**Overload** has two more causes, of which the first is only a guess.

- A saturated decoder holds the machine's lock nearly all the time, and that lock is not fair. At 3.5 GB/s, packing and sending took 1.3 to 1.5 cores of the eight that were free. The task that closes frames probably starves. Try a fair lock first.
- Where cores are short, reading and decoding have priority, and took half of the one core for packets of which most were then not even saved. To discard those undecoded would also discard descriptors, and break the series of a sender that names its antenna once. It was not built.

Packets that are not coalesced cost the reader 0.17 cores against 0.13, at 450 MB/s. Nothing was timed with TLS, between machines, or for longer than 12 s.
