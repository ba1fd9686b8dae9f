import pytest
from deployment import Deployment


@pytest.fixture
def site(tmp_path):
    site = Deployment(tmp_path)
    yield site
    site.close()
