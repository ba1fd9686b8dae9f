import pytest

from testbed import Testbed


@pytest.fixture
def bed(tmp_path, request):
    testbed = Testbed(tmp_path)
    yield testbed
    crashed = testbed.crashed()
    testbed.close()
    # In a timed test a crash looks like lateness, which the witness might excuse.
    assert not (crashed and request.node.get_closest_marker("timed")), f"these have crashed: {crashed}"
