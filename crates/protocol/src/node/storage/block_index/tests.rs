//! What may replace a block, and what the blocks take.

use super::*;
use crate::Incarnation;
use crate::model::view::RunId;
use crate::{BlockFlags, FlagRow};

const KEY: Key = Key::Input { frame: 0, source: 0 };
const SHORT: Bytes = Bytes::from_static(b"sam");
const LONG: Bytes = Bytes::from_static(b"samples");

fn label(bytes: &[u8]) -> Label {
    Label::new(RunId(1), KEY, Incarnation(1), bytes)
}

fn write(block_index: &mut BlockIndex, bytes: Bytes, is_synced: bool) {
    let label = label(&bytes);
    assert_eq!(block_index.put(Item { label, replicated: 0 }, bytes, None), Ok(None));
    block_index.written(label, is_synced, ViewVersion(0));
}

fn freed(block_index: &mut BlockIndex) -> Vec<Label> {
    let effects = block_index.out.drain(..);
    effects.filter_map(|it| if let Effect::Free(label) = it { Some(label) } else { None }).collect()
}

fn with_unreadable(bytes: Bytes) -> BlockIndex {
    let mut block_index = BlockIndex::default();
    block_index.recover(vec![(label(&bytes), bytes.len())]);
    assert!(block_index.read_failed(label(&bytes), ReadError::Checksum, false));
    block_index
}

#[test]
fn a_tiny_block_is_counted_in_pages() {
    let mut block_index = BlockIndex::new(Footprint { page_bytes: 4096, journal_bytes: 100, index_bytes: 0 });
    let counts = |it: &BlockIndex| (it.writing_bytes, it.cached_bytes, it.held_bytes);
    block_index.put(Item { label: label(&LONG), replicated: 0 }, LONG, None).unwrap();
    assert_eq!(counts(&block_index), (4096, 0, 0));
    block_index.written(label(&LONG), true, ViewVersion(0));
    assert_eq!(counts(&block_index), (0, 4096, 4196));
    block_index.free(label(&LONG));
    assert_eq!(counts(&block_index), (0, 0, 0));
}

#[test]
fn an_unreadable_block_stays_on_disk_and_returns_once_it_reads_well() {
    let mut block_index = with_unreadable(LONG);
    assert_eq!(block_index.body(KEY), None);
    assert_eq!(block_index.retry_reads(Time::ZERO), [label(&LONG)]);
    assert!(block_index.read_succeeded(label(&LONG), LONG));
    assert_eq!((block_index.body(KEY), freed(&mut block_index)), (Some(LONG), vec![]));
}

#[test]
fn a_rotten_block_that_is_still_in_memory_is_written_again() {
    let mut block_index = BlockIndex::default();
    write(&mut block_index, LONG, true);
    block_index.check(label(&LONG));
    assert!(block_index.read_failed(label(&LONG), ReadError::Checksum, false));
    block_index.written(label(&LONG), true, ViewVersion(0));
    assert_eq!((block_index.body(KEY), block_index.quarantine.is_empty()), (Some(LONG), true));
}

#[test]
fn neither_a_failed_write_nor_a_shorter_block_displaces_an_unreadable_one() {
    let mut block_index = with_unreadable(LONG);
    write(&mut block_index, LONG, false);
    write(&mut block_index, SHORT, true);
    assert_eq!((block_index.quarantine.items().count(), freed(&mut block_index)), (1, vec![]));
    write(&mut block_index, LONG, true);
    assert_eq!((block_index.quarantine.items().count(), freed(&mut block_index)), (0, vec![label(&SHORT)]));
}

#[test]
fn an_unreadable_block_refuses_other_bytes_and_is_freed_after_its_successor_is_synced() {
    let (mut block_index, other) = (with_unreadable(SHORT), Bytes::from_static(b"nonsense"));
    let refusal = block_index.put(Item { label: label(&other), replicated: 0 }, other, None);
    assert_eq!(refusal, Err(Refusal::Different));
    write(&mut block_index, LONG, true);
    assert_eq!(freed(&mut block_index), [label(&SHORT)]);
}

/// Has the checksum of `bytes`, since the two differ by the polynomial of CRC-32C.
fn forged(bytes: &[u8]) -> Vec<u8> {
    let difference = [0xf1, 0x76, 0xec, 0x05, 0x01].into_iter().chain(std::iter::repeat(0));
    bytes.iter().zip(difference).map(|(byte, bits)| byte ^ bits).collect()
}

#[test]
fn other_bytes_with_the_same_checksum_replace_no_block_in_memory_or_on_disk() {
    let other = Bytes::from([forged(&LONG), b" and more".into()].concat());
    let (item, from) = (Item { label: label(&other), replicated: 0 }, Link::Caller(1));
    assert!(label(&LONG).describes(&Bytes::copy_from_slice(&other[..LONG.len()]).into()));

    let mut block_index = BlockIndex::default();
    block_index.put(Item { label: label(&LONG), replicated: 0 }, LONG, None).unwrap();
    assert_eq!(block_index.put(item, other.clone(), None), Err(Refusal::Different));
    block_index.written(label(&LONG), true, ViewVersion(0));
    assert_eq!(block_index.put(item, other.clone(), None), Err(Refusal::Different));

    block_index.uncache(KEY);
    block_index.out.clear();
    assert_eq!(block_index.put(item, other, Some(from)), Ok(None));
    assert_eq!(block_index.resume_writes(label(&LONG), Some(&LONG)), [(item.label, vec![from])]);
    assert!(block_index.writing_bytes == 0 && matches!(block_index.out.make_contiguous(), [Effect::Read(_)]));
}

#[test]
fn a_new_incarnation_that_needs_digests_replaces_no_block_that_cannot_be_read() {
    let (mut block_index, other) = (BlockIndex::default(), Bytes::from(forged(&LONG)));
    block_index.recover(vec![(label(&LONG), LONG.len())]);
    let new = Label { incarnation: Incarnation(2), ..label(&other) }.with_digest(&other);
    assert_eq!(block_index.put(Item { label: new, replicated: 0 }, other, None), Ok(None));
    assert_eq!(block_index.resume_writes(label(&LONG), None), [(new, vec![])]);
}

/// Its jury has not seen a block that only repeats what it found.
#[test]
fn nor_does_it_replace_one_of_its_own_by_a_longer_one() {
    let mut block_index = BlockIndex::default();
    let other = Bytes::from([forged(&LONG), b" and more".into()].concat());
    let [old, new] = [&LONG, &other].map(|bytes| label(bytes).with_digest(bytes));
    block_index.recover(vec![(old, LONG.len())]);
    assert_eq!(block_index.put(Item { label: new, replicated: 0 }, other, None), Ok(None));
    assert_eq!(block_index.resume_writes(old, None), [(new, vec![])]);
}

#[test]
fn a_longer_block_is_written_once_the_one_on_disk_has_been_read() {
    let mut block_index = BlockIndex::default();
    block_index.recover(vec![(label(&SHORT), SHORT.len())]);
    assert_eq!(block_index.put(Item { label: label(&LONG), replicated: 0 }, LONG, None), Ok(None));
    assert_eq!(block_index.resume_writes(label(&SHORT), Some(&SHORT)), []);
    assert!(matches!(block_index.out.make_contiguous(), [Effect::Read(_), Effect::Write(..)]));
}

#[test]
fn after_a_restart_the_earlier_block_is_kept_until_the_later_has_been_read() {
    let mut block_index = BlockIndex::default();
    block_index.recover(vec![(label(&LONG), LONG.len()), (label(&SHORT), SHORT.len())]);
    block_index.read_failed(label(&LONG), ReadError::Io, false);
    assert_eq!(freed(&mut block_index), []);
    block_index.read_succeeded(label(&LONG), LONG);
    assert_eq!(freed(&mut block_index), [label(&SHORT)]);
}

#[test]
fn the_same_bytes_with_other_flags_replace_no_block_in_memory_or_unreadable() {
    let block = |flags: &[u8]| {
        let (mut rows, len) = (BlockFlags::default(), flags.len());
        flags.iter().zip(0..).for_each(|(&it, at)| rows.push(at..at + 1, FlagRow::new(&[it])));
        let (flags, list) = rows.encode(len);
        let body = Bytes::from([vec![0; len], list].concat());
        (Item { label: Label { len, flags, ..label(&body) }, replicated: 0 }, body)
    };
    for (old, same, other) in [([1, 1], [1, 1, 0], [1, 0, 0]), ([1, 0], [1, 0, 1], [0, 1, 1])] {
        for is_unreadable in [false, true] {
            let (mut block_index, (item, body)) = (BlockIndex::default(), block(&old));
            assert!(item.label.fits(&body));
            block_index.put(item, body, None).unwrap();
            block_index.written(item.label, true, ViewVersion(0));
            if is_unreadable {
                block_index.uncache(KEY);
                block_index.read_failed(item.label, ReadError::Checksum, true);
            }
            let mut put = |(item, body)| block_index.put(item, body, None);
            assert_eq!([put(block(&other)), put(block(&same))], [Err(Refusal::Different), Ok(None)]);
        }
    }
}
