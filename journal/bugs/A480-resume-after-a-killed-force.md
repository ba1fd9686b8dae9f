# A480: `--resume` after a killed `--force` kept the old program's files

## Who found it

An independent test of the clients and connectors at 572a65b0.

## How it showed, and its cause

199 of 200 files were still those of the old program, although the user had followed the manual.

`--force` replaces each file when its turn comes, and `--resume` counted any file as done.

## The fix

As for [A405](A405-resume-keeps-stale-files.md).

## Tests

`test_it_keeps_no_old_file_that_a_forced_command_did_not_get_to` in [test_reprocess_resume.py](../../tests/formats/test_reprocess_resume.py)
