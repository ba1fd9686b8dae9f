"""Clusters whose nodes have several drives. Each drive is a folder in the node's own."""

from durability_kit import await_state

import retune


def spawn(bed, name, drives, shim=None, disk="128MiB", before=()):
    dirs = [word for drive in drives for word in ("--dir", bed._data / name / drive)]
    allowance = ["--cores", "1", "--memory", "256MiB", "--disk", disk]
    bed.spawn(name, [*before, *bed.command("node", "--name", name, "--host", name, *dirs, *allowance)], shim)


def start_nodes(bed, nodes, drives, special=None, **options):
    """`special` has further options of `spawn` for single nodes."""
    bed.write_files(credentials=False)
    bed.spawn("controller", bed.command("controller", "--dir", bed._data / "controller"))
    bed.names = [f"n{index}" for index in range(nodes)]
    for name in bed.names:
        spawn(bed, name, drives, **options, **(special or {}).get(name, {}))
    bed.cluster = retune.Cluster(bed.file)
    await_state(bed, "up", *bed.names)
    return bed.cluster
