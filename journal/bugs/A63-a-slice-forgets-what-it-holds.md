# A63: A slice forgets what it holds: files are doubled or skipped, scans are misaligned, and a gateway loses its origin

## Status

Open. The fixes that are suggested below are untried.

## Who found it

An independent test of clients' records, and one of earlier leads, and one of the gateway, at d8f0b98b.

## How it showed, and its cause

### A loop over 17 files that is run again doubles 16 of them (K73)

- **Kind:** wrong answer. **Breaks:** P83, P157. **Takes:** plain use.
- **What happens.** A shell loop feeds each file, and is run a second time. With 16 files, all are refused. With 17, only the first is, and the stream has 33 files' worth.
  That is worse than the caveat says: each file that is doubled pushes the next one out of the log.
- **Repeats:** 4 of 4.
- **Cause.** `FeedLog::with_begun` in `client/src/feed/log.rs` keeps `MAX_FILES` digests.
- **Fix.** Keep all digests outside the view, as tables are kept. Or refuse a plain append once the log is full, and name `--at`.
- **Test:** `test_record_files.py::test_k73_a_loop_over_17_files_that_is_run_again_doubles_nothing`.

### A mended file of over 64 MiB is skipped with success (K72)

- **Kind:** wrong answer, and lost data if the file is then deleted. **Breaks:** P15, P26, P157. **Takes:** plain use.
- **What happens.** The feed of an 80 MiB file is interrupted. A second file differs in 1,000 tokens near its start. Its feed exits with 0 and says nothing, and the stream keeps the first file's tokens.
  After `--close`, it says that "the stream has all these samples already".
- **Repeats:** 4 of 4 for each case.
- **Cause.** `Samples::digest_of_first` in `client/src/samples.rs` hashes 257 stretches of 16 KiB.
- **Fix.** Keep a running hash of what has been sent, and check it before a feed skips anything.
- **Test:** `test_record_files.py::test_k72_a_large_file_is_not_taken_for_another`.

### Scans of different times are stored side by side (U2)

- **Breaks** P221. It takes feeding one station's nine scans before another's, which has missed one. The manual now warns of it.
- The scan of 10:03 is accepted beside that of 10:02. With eight scans it is refused. 3 of 3.
- **Cause:** `MAX_SCANS` and `add_scan` in crates/client/src/feed/log.rs.
- **Fix:** without `--at`, refuse a feed that lies beside scans which have been forgotten.
- **Test:** `test_audit_files.py::test_scans_of_different_times_are_not_put_side_by_side_after_nine_scans`.

### `feed` and a gateway erase each other's notes

- **Kind:** wrong answer. It breaks P205 and P83. **It takes:** plain use of both commands on one slice.
- **(a)** A gateway runs with `--origin 640`, and stops. A file is fed. A gateway starts with no `--origin`, whose default is what an earlier one had.
  It takes 0, and stores every sample 640 positions late, as real. By reading, the step and the ids are forgotten too. 4 of 4.
- **(b)** A file is fed. A gateway starts and stops. The same file is fed again with no `--again`, and is in the stream twice. 4 of 4.
- **Cause:** a source has one note. `Post::open_inlets` (client/src/gateway/post.rs) and `Feed` (client/src/feed/mod.rs) each overwrite a note that they cannot parse.
- **Fix:** keep the other's part of the note.
- **Tests:** `test_a_slice_keeps_its_origin_...` and `test_a_file_is_not_fed_twice_...` in `test_gateway_beside_feed.py`.

## Tests

- [test_scans_of_different_times_are_not_put_side_by_side_after_nine_scans](../../checks/finds/audit/test_audit_files.py)
- [test_a_file_is_not_fed_twice_although_a_gateway_ran_in_between](../../checks/finds/gateway/test_gateway_beside_feed.py)
- [test_a_slice_keeps_its_origin_although_a_file_was_fed_to_it](../../checks/finds/gateway/test_gateway_beside_feed.py)
- [test_k73_a_loop_over_17_files_that_is_run_again_doubles_nothing](../../checks/finds/record/test_record_files.py)
- [test_k72_a_large_file_is_not_taken_for_another](../../checks/finds/record/test_record_files.py)
