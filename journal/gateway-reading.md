# Why the gateway dropped packets at its socket

## The problem

The rebuilt gateway lost packets in the kernel from about 500 MB/s, with processor time to spare. The goal was 2 GB/s on two cores for ten minutes, with no loss. **That goal is not reached**, and no ten-minute run was made.

The socket holds 4 to 8 ms at 1 GB/s. The thread that read it also decoded, so it took the state machine's lock, which threads of a lower priority hold. It also touched each frame's pages first.
Only 192 MiB were warm, and in an overloaded run `perf` put 27% of the gateway's time into the kernel's clearing of fresh pages. The waits for the lock were not measured by themselves.

## What was done

1. One thread only reads the socket, into batches of 512 KiB, and a second decodes them. A queue of 64 MiB lies between the two. Memory for a second of samples is touched in the background at the start. These two changes were not timed apart.
2. That cost more switches between threads, which took 12% of the time. So an empty socket is now left for 500 µs, not 200, and the task that sends is woken every 4 ms, not every 1.

The reader calls `recvmsg`, not `recvmmsg`, since that lays small packets end to end. With a slot of 64 KiB for each, the queue would hold only a thousand.

## Figures

`bench/gateway.py RATE --for=6`, with the versions in turn, on two cores of a machine whose 32 cores had a load of 130 to 320. The sender was often held up, so the table gives the rate that it reached. Each entry is one run.

| payload, MB/s reached | missing before | with change 1 | with both |
|---|---|---|---|
| 8 KiB, 550 to 600 | 0.09%, 0.72% | 0, 0 | 0, 0 |
| the same, in core-seconds a GB | 1.85, 2.00 | 2.15, 2.13 | 1.93, 1.95 |
| 8 KiB, 570 to 600, for 8 s | 0.01%, overflow | 0.02%, 0 | |
| 8 KiB, 690 to 800 | 0.37%, 8.5%, overflow, overflow | | 0, 0, 0, 0.28% |
| 8 KiB, 850 to 1,000 | 2.0%, overflow | overflow, overflow | 0, overflow, overflow |
| 8 KiB, 1,200 to 1,900 | | | overflow in all three |
| 1 KiB, 410 | 0.60% | | 0 |

"Overflow" means that the gateway fell so far behind that its salvage file lost packets too. The last column's runs above 600 MB/s, but for one, also have that day's changes to the source's side.

On the same cores the C loop of the roofline took 0.39 to 0.47 core-seconds a GB, against 0.25 when it was written. At 2 GB/s it lost 0.03 to 0.75% itself, in four runs of four.

## What is left

Two cores at 2 GB/s allow 1.0 core-second a GB, and the gateway took 1.5 to 2.0 here. With change 1, reading was 20% of that, decoding 12%, and transposing 12%. Nearly all the rest was the source's packing, checksums and TCP.
Salvage is encoded on the decoding thread, at its high priority. So a gateway whose buffer has filled takes time from the threads that would drain it.

Transposing in tiles of 1,024 samples, not 256, took 128 antennas from 0.21 to 0.14 core-seconds a GB, and 32 antennas only from 0.167 to 0.162. Larger tiles gained little more. Four antennas still take 0.34.
