//! The salvage file's format.

use retune_formats::spead::salvage::{
    Acquittal, Fragment, HEADER_BYTES, MAX_DATAGRAM_BYTES, RECORD_BYTES, Writer, read,
};

use super::*;

#[test]
fn a_file_gives_back_its_datagrams_even_if_its_last_record_is_cut_short() {
    let datagrams = [vec![], vec![7; MAX_DATAGRAM_BYTES], Heap::new(1, 0, 0).whole()];
    let mut bytes = Vec::new();
    let mut writer = Writer::new(&mut bytes, "[::1]:7148".parse().unwrap()).unwrap();
    datagrams
        .iter()
        .for_each(|it| writer.write(Duration::from_secs(1 << 30), arrival(1, 0).sender, it).unwrap());
    let expected: u64 = datagrams.iter().map(|it| RECORD_BYTES + it.len() as u64).sum();
    assert_eq!(bytes.len() as u64, HEADER_BYTES + expected);

    let file = tempfile::NamedTempFile::new().unwrap();
    let read_back = |bytes: &[u8]| {
        std::fs::write(&file, bytes).unwrap();
        let mut found = Vec::new();
        read(file.path(), |_, it| found.push(it.to_vec())).map(|damaged| (found, damaged))
    };
    assert_eq!(read_back(&bytes).unwrap(), (datagrams.to_vec(), 0));
    assert_eq!(read_back(&bytes[..bytes.len() - 1]).unwrap(), (datagrams[..2].to_vec(), 0));
    assert!(read_back(&[1; 100]).unwrap_err().to_string().contains("not a gateway's salvage file"));
}

/// Reads a file of these datagrams after `damage`, and gives the datagrams and the count of damaged stretches.
fn read_damaged(datagrams: &[Vec<u8>], damage: impl FnOnce(&mut Vec<u8>)) -> (Vec<Vec<u8>>, u64) {
    let (mut bytes, mut found, ours) = (Vec::new(), Vec::new(), arrival(1, 0).sender);
    let mut writer = Writer::new(&mut bytes, "[::1]:7148".parse().unwrap()).unwrap();
    datagrams.iter().for_each(|it| writer.write(Duration::from_secs(1 << 30), ours, it).unwrap());
    damage(&mut bytes);
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, bytes).unwrap();
    let damaged = read(file.path(), |sender, datagram| {
        assert_eq!(sender, ours);
        found.push(datagram.to_vec());
    });
    (found, damaged.unwrap())
}

#[test]
fn a_flipped_bit_costs_at_most_its_own_record_and_never_in_silence() {
    let (datagrams, record) = ([1, 2, 3].map(|it| vec![it; 9]), RECORD_BYTES as usize + 9);
    for bit in 0..8 * (HEADER_BYTES as usize + 3 * record) {
        let (found, damaged) = read_damaged(&datagrams, |bytes| bytes[bit / 8] ^= 1 << (bit % 8));
        let mut wanted = datagrams.to_vec();
        if damaged > 0 {
            wanted.remove((bit / 8 - HEADER_BYTES as usize) / record);
        }
        assert_eq!(found, wanted, "bit {bit}");
    }
}

#[test]
fn records_beyond_zeroed_or_missing_pages_of_a_long_file_are_found() {
    let datagrams = Vec::from_iter((1..=200).map(|it| vec![it; 50_000 - RECORD_BYTES as usize]));
    let (found, damaged) = read_damaged(&datagrams, |bytes| {
        bytes[4_010_000..4_260_000].fill(0);
        bytes.drain(60_000..64_096);
    });
    assert!(found == [&datagrams[..1], &datagrams[2..80], &datagrams[86..]].concat());
    assert_eq!(damaged, 2);
}

#[test]
fn a_fragment_is_an_ordinary_heap_and_keeps_a_position_beyond_48_bits() {
    let (position, bytes) = ((5 << 48) - 3, &samples(HEAP, 2));
    let fragment = Fragment {
        timestamp: HEAP,
        first_antenna: 2,
        position,
        skipped_bytes: 0,
        antennas: 1,
        stream: 9,
        is_undescribed: true,
        may_have_rival: true,
        is_doubted: true,
        case: Some(5),
        ranges: vec![0..2, 16..32],
        order: Some((vec![Some(2), None, Some(1), Some(0)], 256)),
        bytes,
    };
    assert_eq!(Fragment::decode(&fragment.encode(1), position + 100), Some(fragment.clone()));
    assert_eq!(decode(options(), [fragment.encode(1)]).exact_heaps(), 1.0);
    assert_eq!(Fragment::decode(&Heap::new(1, 0, 0).whole(), 0), None);
}

#[test]
fn an_acquittal_is_read_back_and_is_no_fragment() {
    let acquittal = Acquittal { case: (1 << 48) - 1 };
    assert_eq!(Acquittal::decode(&acquittal.encode(7)), Some(acquittal));
    assert_eq!(Fragment::decode(&acquittal.encode(7), 0), None);
}
