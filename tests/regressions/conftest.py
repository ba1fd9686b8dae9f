import pytest

from testbed import Testbed


@pytest.fixture
def bed(tmp_path):
    testbed = Testbed(tmp_path)
    yield testbed
    testbed.close()
