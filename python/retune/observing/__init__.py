"""`retune observe`, which runs a schedule of scans. docs/night.md is its manual.

One program runs all night, and a scan is only versions of its tables `delays` and `weights`. The cluster commits each
version with a label that says for which scan it is, and until when it is good. A scan's files get just those tokens for
which that history has the right labels. So whenever the scheduler dies, no file claims a source that its samples lack.
"""
