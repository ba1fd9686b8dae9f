//! Every conversion between types, at the numbers where instruction sets differ or a shortcut would round twice.

use retune_graph::Slice;

use crate::rig::{Rig, chain};

const TYPES: [&str; 10] = ["i8", "u8", "i16", "u16", "i32", "u32", "i64", "u64", "f32", "f64"];

/// The neighbours of each power of two, and of the halfway points between the floats just above it, with both signs.
fn awkward_integers() -> impl Iterator<Item = i128> {
    let centres = (0..=64).flat_map(|bit| [0, 1, 3].map(|halves| (1i128 << bit, halves)));
    let centres =
        centres.flat_map(|(power, halves)| [24, 53].map(|digits| power + halves * (power >> digits)));
    centres.flat_map(|centre| [centre - 1, centre, centre + 1]).flat_map(|number| [number, -number])
}

fn awkward(ty: &str) -> Vec<u8> {
    let floats = awkward_integers().flat_map(|number| [0.0, 0.5].map(|more| number as f64 + more));
    let floats = floats.chain([f64::NAN, f64::INFINITY, f64::NEG_INFINITY, -0.0, 1e-40, -1e300].repeat(4));
    match ty {
        "f32" => floats.flat_map(|it| (it as f32).to_le_bytes()).collect(),
        "f64" => floats.flat_map(f64::to_le_bytes).collect(),
        _ => {
            let bytes = ty[1..].parse::<usize>().unwrap() / 8;
            awkward_integers().flat_map(|it| it.to_le_bytes().into_iter().take(bytes)).collect()
        }
    }
}

#[test]
fn compiled_conversions_agree_with_the_interpreter() {
    for (from, to) in TYPES.into_iter().flat_map(|from| TYPES.map(|to| (from, to))) {
        let source = format!(
            "from retune.language import *\n@stage\ndef f(x: Read({from}), y: Write({to})):\n    y[0] = {to}(x[0])\n"
        );
        let graph = chain(from, &source, &["f"], "").unwrap();
        let rig = Rig { graph, input: awkward(from).into(), tables: vec![] };
        assert!(rig.compiled(&Slice::default(), 1 << 20) == rig.interpreted(), "{from} to {to}");
    }
}
