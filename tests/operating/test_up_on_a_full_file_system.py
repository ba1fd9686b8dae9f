"""`retune up` writes no file of its own to start a cluster again as it was."""

from array_site import Site


def test_a_restart_needs_no_room_for_the_layout(tmp_path):
    site = Site(tmp_path)
    try:
        site.up("--nodes 2 --cores 1 --memory 256MiB --disk 256MiB")
        site.retune("down --dir cluster")
        (tmp_path / "cluster/layout.draft").symlink_to("/dev/full")

        assert "nodes up: 2; processes started: 3" in site.retune("up --dir cluster")
        assert "No space left on device" in site.refusal("up --dir cluster --nodes 3")
    finally:
        site.retune("down --dir cluster")
