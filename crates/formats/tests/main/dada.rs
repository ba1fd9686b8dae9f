use retune_formats::{Observation, Reader, Timestamp, dada};
use retune_graph::{Elem, Shape};

#[test]
fn a_file_that_lies_within_another_does_not_cut_it_short() {
    let (dir, shape) = (tempfile::tempdir().unwrap(), Shape::new(Elem::I8, &[("antenna", 1)]));
    let observation = Observation { sample_rate: 1e6, frequency: 1e9, start: Timestamp::UNIX_EPOCH };
    let paths = [0..100, 10..20, 90..120, 100..110].map(|samples: std::ops::Range<u8>| {
        let path = dir.path().join(format!("{}.dada", samples.start));
        let mut file = dada::Writer::create(&path, &shape, observation, samples.start.into()).unwrap();
        file.append(&samples.collect::<Vec<_>>()).unwrap();
        file.commit().unwrap();
        path
    });
    for (files, end) in [(2, 100), (4, 120)] {
        let reader = Reader::open(&paths[..files], &shape, &Default::default()).unwrap();
        assert_eq!(reader.read(0..reader.tokens()).unwrap(), (0..end).collect::<Vec<u8>>());
    }
}

#[test]
fn values_in_another_byte_order_are_refused() {
    let dir = tempfile::tempdir().unwrap();
    let open = |elem: Elem, order| {
        let mut bytes = format!("HDR_SIZE 4096\nNBIT {}\nENDIAN {order}\n", 8 * elem.bytes()).into_bytes();
        bytes.resize(4100, 0);
        let path = dir.path().join("sky.dada");
        std::fs::write(&path, bytes).unwrap();
        Reader::open(&[path], &Shape::new(elem, &[("antenna", 1)]), &Default::default())
    };
    for elem in [Elem::I16, Elem::F32] {
        assert!(open(elem, "BIG").is_err_and(|error| error.to_string().contains("ENDIAN is BIG")));
        assert!(open(elem, "LITTLE").is_ok());
    }
    assert!(open(Elem::I8, "BIG").is_ok());
}
