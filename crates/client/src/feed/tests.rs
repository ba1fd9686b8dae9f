use std::path::Path;
use std::sync::Arc;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use retune_formats::Expected;
use retune_formats::npy::Writer;
use retune_graph::{Elem, Shape, Slice};

use super::FeedPosition;
use super::digests::Digests;
use super::placement::{Holdings, Neighbour, Placer};
use crate::record::{Hashing, Record, Senders};
use crate::{Error, Samples};

/// Each scan of the model has so many files, of so many tokens.
const PARTS: u64 = 2;
const TOKENS: u64 = 10;

fn npy(path: &Path, whole: &Shape, slice: &Slice, bytes: &[u8]) -> Samples {
    let mut file = Writer::create(path, &whole.sliced(slice)).unwrap();
    file.append(bytes).unwrap();
    file.finish().unwrap();
    Samples::files(&[path], whole, slice, &Expected::default()).unwrap()
}

#[test]
fn small_files_of_a_slice_of_a_large_token_are_told_apart() {
    let (dir, whole) = (tempfile::tempdir().unwrap(), Shape::new(Elem::I8, &[("lane", 1 << 16)]));
    let slice = Slice([("lane".into(), 0..1)].into());
    for hashing in [Hashing::Sampled, Hashing::Whole] {
        let digests = [0, 1].map(|value| {
            let mut tokens = [0; 2048];
            tokens[3] = value;
            let samples = npy(&dir.path().join("slice.npy"), &whole, &slice, &tokens);
            Digests::default().of_first(&samples, 2048, hashing).unwrap()
        });
        assert_ne!(digests[0], digests[1]);
    }
}

#[test]
fn the_notes_of_version_29_are_read_whole() {
    let notes = [
        "files 0..20@1709294400000000000 0123456789ab@-7 10:00000000000a 10:ba9876543210 at 10",
        "files 10:00000000000a to 10",
        "spead from timestamp 640, with flags in input 1",
        "spead from timestamp 0, with flags in input 3, in steps of 2, ids 77",
    ];
    let upgraded = [
        "1:AQoAAgAAAAAACrqYdlQyEAAKAQEjRWeJqwANAAEAFICAhInrjNG4LwAAAAAAAAA",
        "1:AQoAAQAAAAAACgEKAAAAAAAA",
        "1:AAIAAAAAAYAFAQAAAAABAQ",
        "1:AAIAAAAAAQACTQAAAAED",
    ];
    assert_eq!(notes.map(|note| Record::parse(note).note()), upgraded);
    let sixteen = |end| Record::parse(&format!("files {}to {end}", "10:00000000000a ".repeat(16)));
    assert_eq!([160, 170].map(|end| sixteen(end).log.may_have_forgotten(None)), [false, true]);
}

/// The file whose true place is at token `number * TOKENS`.
fn file_of_model(dir: &Path, number: u64, is_timed: bool) -> Arc<Samples> {
    let (whole, slice) = (Shape::new(Elem::Ci8, &[("antenna", 1)]), Slice::default());
    let bytes = [number as u8; 2 * TOKENS as usize];
    if !is_timed {
        return npy(&dir.join(format!("{number}.npy")), &whole, &slice, &bytes).into();
    }
    let (minute, offset, path) =
        (number / PARTS, number % PARTS * 2 * TOKENS, dir.join(format!("{number}.dada")));
    let keys = "HDR_SIZE 4096\nNBIT 8\nNDIM 2\nTSAMP 1\nFREQ 1400\nBW 1";
    let header = format!("{keys}\nOBS_OFFSET {offset}\nUTC_START 2024-01-04-10:{minute:02}:00\n");
    std::fs::write(&path, [format!("{header:\0<4096}").as_bytes(), &bytes].concat()).unwrap();
    Samples::files(&[path], &whole, &slice, &Expected::default()).unwrap().into()
}

#[test]
fn the_note_of_version_30_keeps_its_bytes() {
    let dir = tempfile::tempdir().unwrap();
    let mut placer = Placer::new(file_of_model(dir.path(), 3, true), FeedPosition::Append);
    let log = placer.place(&Holdings::default()).unwrap().log;
    let gateway = Senders {
        origin: 640,
        step: 2,
        ids: 3,
        layout: Some(4),
        is_origin_guessed: false,
        is_step_guessed: true,
    };
    let record = Record { log, gateway: Some(gateway), flags: Some(1), ..Record::default() };
    let note = "1:AQoBAZB9YRXpvAAAAXKZgc2nwAATAAEACqD8/cySqI6nLwEAAAAAgIQuQQGc5KZOAAAAAAEAAAABgAUCAwEEAAEBAQ";
    assert_eq!(record.note(), note);
    assert_eq!(Record::parse(note), record);
}

/// Two slices get their files with kills, repeats, slips and gateways in between, and have little room for their records.
#[test]
fn no_seed_puts_a_file_out_of_its_place() {
    const FILES: u64 = 60;
    let dir = tempfile::tempdir().unwrap();
    let all =
        [false, true].map(|timed| Vec::from_iter((0..FILES).map(|it| file_of_model(dir.path(), it, timed))));
    let (mut forgotten_files, mut forgotten_scans, mut resumed) = (0, 0, 0);
    for seed in 0..60 {
        let (mut chance, is_timed) = (StdRng::seed_from_u64(seed), seed % 2 == 1);
        let (room, bias) = ([0, 500, 4096][seed as usize % 3], chance.random_range(0.1..0.9));
        let (mut notes, mut extents, mut gateways) = ([String::new(), String::new()], [0, 0], [None, None]);
        for _ in 0..400 {
            let ours = usize::from(chance.random_bool(bias));
            let (mut record, extent) = (Record::parse(&notes[ours]), extents[ours]);
            assert_eq!(record.gateway, gateways[ours], "seed {seed}");
            if chance.random_bool(0.05) {
                gateways[ours] = Some(Senders { origin: chance.random(), ..Senders::default() });
                record.gateway = gateways[ours];
                notes[ours] = record.fit(room);
            }
            // A file that is skipped shows only within its scan, or beside the other slice.
            let due = extent / TOKENS;
            let sees_skips = is_timed && extent % TOKENS == 0 && extents[1 - ours] > extent;
            let any = chance.random_range(0..if sees_skips { FILES } else { FILES.min(due + 1) });
            let number = if due < FILES && chance.random_bool(0.6) { due } else { any };
            let neighbours = vec![Neighbour { log: Record::parse(&notes[1 - ours]).log, shares_band: true }];
            let held = Holdings { extent, filled: Vec::new(), log: record.log, neighbours };
            let place = |position| {
                Placer::new(all[usize::from(is_timed)][number as usize].clone(), position).place(&held)
            };
            let placement = match place(FeedPosition::Append) {
                Err(_) if number != due => continue,
                Err(Error::ForgottenFiles { at }) if room < 4096 && !is_timed => {
                    forgotten_files += 1;
                    place(FeedPosition::At(at))
                }
                Err(Error::ForgottenScans { at }) if room < 4096 => {
                    forgotten_scans += 1;
                    place(FeedPosition::At(at))
                }
                outcome => outcome,
            };
            let placement = placement.unwrap_or_else(|error| panic!("seed {seed}, file {number}: {error}"));
            assert_eq!((number, placement.tokens.start), (due, due * TOKENS), "seed {seed}");
            resumed += u64::from(extent % TOKENS > 0);
            (record.log, extents[ours]) = (placement.log, placement.tokens.end);
            if chance.random_bool(0.2) {
                extents[ours] = chance.random_range(extent..placement.tokens.end);
            } else {
                record.log.finish();
            }
            notes[ours] = record.fit(room);
        }
    }
    assert!(forgotten_files > 0 && forgotten_scans > 0 && resumed > 0);
}
