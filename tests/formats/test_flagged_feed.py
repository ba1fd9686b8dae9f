"""A feed of files with flags that leaves the stream open."""

from test_recorded_files import program, write_vdif
from testbed import eventually


def test_all_that_a_feed_with_flags_has_sent_is_ingested_although_the_stream_stays_open(site):
    values, _ = write_vdif(site.folder / "in.vdif", threads=1, edv=1)
    program(site.folder, "i8[antenna=1, channel=2]", flags="u8[antenna=1]", stretch=800, frame=1)
    site.up("--nodes 2 --cores 1 --memory 512MiB --disk 512MiB")
    site.retune("submit copy.toml")
    site.retune("feed x --from in.vdif")
    assert eventually(lambda: site.mark("ingested") >= len(values), 15), site.mark("sources")
