import pytest

import retune


@pytest.fixture
def cluster(tmp_path):
    with retune.LocalCluster(4, tmp_path / "cluster", cores=1, memory="1GiB", disk="1GiB") as cluster:
        yield cluster
