"""A source sends a batch every two seconds. One batch comes while a `replace` is under way. Nothing fails."""

import time

import numpy as np
import pytest
from changes_kit import FRAME, numbered, program
from testbed import Call, require

BATCH = 8 * FRAME


def replace_between_batches(bed, scans, waits_for_replace):
    cluster, copy, data = bed.start(3), program(bed, "copy"), numbered(10 * scans * BATCH)
    cluster.submit(copy)
    source, readers, starts = cluster.source("x"), [Call(cluster.read("out").all)], [0]

    def send():
        source.send(data[source.position :][:BATCH])

    send()
    for scan in range(scans):
        time.sleep(2)
        replace = Call(cluster.replace, copy, f"scan{scan}")
        replace.ends_within(20 if waits_for_replace else 0.03 + 0.02 * (scan % 4))
        send()
        require(replace.ends_within(20) and not replace.error, f"replace to succeed: {replace.error}")
        starts.append(replace.value.start)
        readers.append(Call(cluster.read(f"scan{scan}.out").all))
        while source.position <= starts[-1]:
            send()
        require(readers[-2].ends_within(20), "the old output to end")
        beyond = len(readers[-2].result()) - (starts[-1] - starts[-2])
        assert beyond == 0, (
            f"scan{scan} starts at {starts[-1]}, but the old reader got {beyond} tokens beyond that"
        )
    sent = data[: source.position]
    source.close()
    require(readers[-1].ends_within(20), "the last output to end")
    assert np.array_equal(np.concatenate([reader.result() for reader in readers]), sent)


@pytest.mark.open_bug("A61")
def test_old_and_new_outputs_join_although_a_batch_comes_during_replace(bed):
    replace_between_batches(bed, scans=50, waits_for_replace=False)


def test_control_old_and_new_outputs_join_if_the_batch_comes_after_replace(bed):
    replace_between_batches(bed, scans=20, waits_for_replace=True)
