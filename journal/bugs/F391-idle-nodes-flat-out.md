# F391: Flat out with data on disk, small nodes are a fifth idle

## Status

Open. It is a loss of speed since release 0.2. Every output was exact.

## How it showed

`main-sky.toml` ran flat out for 14 s on 12 nodes of one core, with data folders on disk. Taking turns, c374c22e delivered 1,295, 1,637 and 1,483 MB/s, and fa54d313 1,148, 1,342 and 866, although its kernels are faster.
The host was busy in the third pair. In the second, which is the fairest, the nodes used 9.6 of their cores, against 11.3. [The journal](../block-cost.md#flat-out-on-twelve-nodes) has the runs.

## Cause

Unknown. It is not the tuner: these runs make no switch, and the nodes are as idle with `--no-tuner`.
Runs of 35 s in memory keep their cores busy, so look next at the path to the disk, and at the first seconds of a run.

## Fix

None was tried.

## Tests

`test_nodes_with_data_on_disk_keep_their_cores_busy_flat_out` in [test_flat_out.py](../../tests/large/test_flat_out.py) runs only when named. It demands that 90% of the nodes' cores are used, and does not compare rates with release 0.2.
A slow disk or other work on the machine would fail it too.
It has run only with two nodes on three cores, and a development build of about 7eade66f. They were 17 and 18% idle in two runs, but the clients had just one core and may have set the pace. It was not run on release 0.2.
