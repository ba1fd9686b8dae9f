"""The clusters that a test in any folder can ask for. `pyproject.toml` loads this as a plugin."""

import pytest
from array_site import Site
from testbed import Testbed
from witness import measure_slowness

import retune


@pytest.fixture
def slowness(tmp_path, request):
    """What to multiply a limit on the time for some work by. Only timed tests have such limits."""
    return measure_slowness(tmp_path) if request.node.get_closest_marker("timed") else 1


@pytest.fixture
def bed(tmp_path, request, slowness):
    testbed = Testbed(tmp_path, slowness)
    yield testbed
    crashed = testbed.crashed()
    testbed.close()
    # In a timed test a crash looks like lateness, which the witness might excuse.
    assert not (crashed and request.node.get_closest_marker("timed")), f"these have crashed: {crashed}"


@pytest.fixture
def site(tmp_path):
    site = Site(tmp_path)
    yield site
    site.close()


@pytest.fixture
def cluster(tmp_path):
    with retune.LocalCluster(4, tmp_path / "cluster", cores=1, memory="1GiB", disk="1GiB") as cluster:
        yield cluster
