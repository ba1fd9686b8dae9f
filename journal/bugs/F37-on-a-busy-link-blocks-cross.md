# F37: On a busy link, blocks cross it up to twice, so a source falls behind. Third copies stay while a source is away

## Status

Open. The fixes that are suggested below are untried.

## Who found it

An independent test of storage, at d8f0b98b.

## How it showed, and its cause

### A source on a busy link sends its blocks over it up to twice

- **Kind.** Other broken promise.
- **Promises.** P112, P118.
- **It takes** plain use. A source has a home, and a link that carries 12 MB/s.
- **What happens.** At full speed with blocks of 256 KiB, each byte crossed about 1.4 times, and the feed got 7.4 to 8.6 MB/s.
  With blocks of 16 MiB and `--rate 9MB/s`, each byte crossed about 1.8 to 2 times, and the feed got about 6 MB/s. So a live source would fall ever further behind, on a link that could carry it.
- **Repeats.** 3 of 3 for each test. With blocks of 1 MiB it varied from under 1.2 to 1.6.
- **Cause, from reading.** `Block::waits_for_link` (`client/source/copies.rs`) holds spares back only for blocks that do without the home. With a home, the worker counts as late 1 s after the home's receipt.
  A spare is then offered the block, over the same full link. Find 2 has the same root.
- **Suggested fix, untried.** Use `Uplink` for blocks with a home copy too, and scale the timeout with the block's length.
- **Test.** `test_storage_spares_on_a_full_link.py`.

### Third copies are not freed while one source is away

- **Kind.** Other broken promise.
- **Promises.** P186.
- **It takes** a source that is away, and restarts of nodes in turn.
- **What happens.** After three restarts the nodes held 1,906 copies, where 1,336 would do. Repair still ended each time.
- **Repeats.** 2 of 2.
- **Cause.** `Storage::may_keep` (`node/storage/partners.rs`) needs the view to show that the block was acknowledged. The view has only `ingested`, which is the slowest source's, and each source's last mark.
- **Suggested fix, untried.** Now and then commit what each source has reported.
- **Test.** `test_storage_third_copies_beside_a_late_source.py`.

## Tests

- [test_a_large_block_crosses_once_at_three_quarters_of_the_links_rate](../../checks/finds/storage/test_storage_spares_on_a_full_link.py)
- [test_a_block_crosses_a_full_link_once](../../checks/finds/storage/test_storage_spares_on_a_full_link.py)
- [test_third_copies_are_freed_while_a_source_is_away](../../checks/finds/storage/test_storage_third_copies_beside_a_late_source.py)
