import pytest
from observatory import Observatory


@pytest.fixture
def site(tmp_path):
    site = Observatory(tmp_path)
    yield site
    site.close()
