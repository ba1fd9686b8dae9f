use proptest::prelude::*;
use retune_formats::npy::{Reader, Writer, read_table, write_table};
use retune_graph::{Elem, Shape};
use tempfile::NamedTempFile;

fn samples() -> Shape {
    Shape::new(Elem::Ci8, &[("antenna", 3)])
}

fn file_with(header: &str, data: &[u8]) -> NamedTempFile {
    let file = NamedTempFile::new().unwrap();
    let length = (header.len() as u16).to_le_bytes();
    std::fs::write(&file, [b"\x93NUMPY\x01\x00", &length[..], header.as_bytes(), data].concat()).unwrap();
    file
}

fn complaint(code: &str, order: &str, dims: &str) -> String {
    let file =
        file_with(&format!("{{'descr': '{code}', 'fortran_order': {order}, 'shape': {dims}, }}\n"), &[0; 6]);
    Reader::open(&file, &samples()).unwrap_err().problem.to_string()
}

#[test]
fn reads_what_numpy_writes() {
    let data: Vec<u8> = (0..12).collect();
    let file = file_with("{'descr': '|i1', 'fortran_order': False, 'shape': (2, 3, 2), }    \n", &data);
    let reader = Reader::open(&file, &samples()).unwrap();
    assert_eq!((reader.tokens(), &reader.read(1..2).unwrap()[..]), (2, &data[6..]));
}

#[test]
fn a_killed_writer_goes_on_from_its_last_commit() {
    let file = NamedTempFile::new().unwrap();
    let mut writer = Writer::resume(&file, &samples()).unwrap();
    writer.append(&[1; 60]).unwrap();
    writer.commit().unwrap();
    writer.append(&[2; 12]).unwrap();
    drop(writer);

    let mut writer = Writer::resume(&file, &samples()).unwrap();
    assert_eq!(writer.tokens(), 10);
    writer.append(&[3; 6]).unwrap();
    writer.finish().unwrap();
    let reader = Reader::open(&file, &samples()).unwrap();
    assert_eq!(reader.read(0..reader.tokens()).unwrap(), [&[1; 60][..], &[3; 6]].concat());
    assert_eq!(file.as_file().metadata().unwrap().len(), 128 + 66);
}

#[test]
fn tables_have_no_time_axis() {
    let (file, shape) = (NamedTempFile::new().unwrap(), Shape::new(Elem::Cf32, &[("channel", 2)]));
    write_table(&file, &shape, &[7; 16]).unwrap();
    assert_eq!(read_table(&file, &shape).unwrap(), [7; 16][..]);
    assert!(Reader::open(&file, &shape).is_err());
}

#[test]
fn errors_say_how_to_mend_the_file() {
    assert_eq!(
        complaint("<f8", "False", "(1, 3, 2)"),
        "the array is float64 [1, 3, 2], but must be int8 [time, antenna=3, 2]; convert it with astype"
    );
    assert!(complaint("|i1", "False", "(1, 4, 2)").contains("-D"));
    assert!(complaint("|i1", "False", "(18446744073709551615, 3, 2)").contains("cut short"));
}

#[test]
fn a_writer_does_not_append_to_a_transposed_array() {
    let file = file_with("{'descr': '|i1', 'fortran_order': True, 'shape': (2, 3, 2)}", &[0; 12]);
    assert!(Writer::resume(&file, &samples()).unwrap_err().to_string().contains("Fortran order"));
}

proptest! {
    #[test]
    fn any_stretch_of_a_transposed_big_endian_array_is_read(tokens in 1..9000u64, ends: [[u16; 2]; 4]) {
        let value = |token: u64, antenna: u64, part: u64| (6 * token + 2 * antenna + part) as u16;
        let stored = (0..6 * tokens).map(|at| value(at % tokens, at / tokens % 3, at / tokens / 3));
        let header = format!("{{'descr': '>i2', 'fortran_order': True, 'shape': ({tokens}, 3, 2)}}");
        let file = file_with(&header, &Vec::from_iter(stored.flat_map(u16::to_be_bytes)));
        let reader = Reader::open(&file, &Shape::new(Elem::Ci16, &[("antenna", 3)])).unwrap();
        for [a, b] in ends.map(|pair| pair.map(|end| u64::from(end) % (tokens + 1))) {
            let wanted = (6 * a.min(b)..6 * a.max(b)).flat_map(|at| (at as u16).to_le_bytes());
            prop_assert!(reader.read(a.min(b)..a.max(b)).unwrap().into_iter().eq(wanted));
        }
    }

    #[test]
    fn no_header_causes_a_panic(code in ".{0,4}", dims in "[0-9, ()é]{0,30}") {
        let file = file_with(&format!("{{'descr': '{code}', 'shape': ({dims})}}"), &[]);
        let _ = Reader::open(&file, &samples());
    }
}
