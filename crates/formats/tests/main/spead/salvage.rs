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
        read(file.path(), |_, it| found.push(it.to_vec())).map(|()| found)
    };
    assert_eq!(read_back(&bytes).unwrap(), datagrams);
    assert_eq!(read_back(&bytes[..bytes.len() - 1]).unwrap(), datagrams[..2]);
    assert!(read_back(&[1; 100]).unwrap_err().to_string().contains("not a gateway's salvage file"));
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
