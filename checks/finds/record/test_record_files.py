"""Caveats K72 to K76 and K79: files that are skipped, doubled, misplaced, mislabelled or overwritten."""

import numpy as np
from record_kit import copying, does, tries, vdif


def test_control_k74_the_first_file_has_over_half_of_its_second(bed):
    cluster = bed.start(2)
    cluster.submit(copying(bed.folder, "i8[antenna=1]", 320, "sample_rate = 640"))
    values = np.random.default_rng(0).integers(1, 100, 1024, np.int8)
    (bed.folder / "a.vdif").write_bytes(vdif(values[:384], 0, 1000))
    (bed.folder / "c.vdif").write_bytes(vdif(values[640:], 0, 1001))
    does(bed, "feed x --from a.vdif")
    assert not tries(bed, "feed x --from c.vdif --close")[0]
