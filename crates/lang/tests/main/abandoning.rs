//! However a stage spends its time, it stops when its results are no longer wanted.

use std::sync::atomic::{AtomicUsize, Ordering};

use retune_graph::Slice;

use crate::rig::{Rig, chain};

fn rig(lanes: usize, body: &str) -> Rig {
    let source = format!(
        "@stage(independent='lane', budget=2**30)\n\
         def spin(x: Read(f32['lane']), y: Write(f32['lane'])):\n    v = x[0]\n{body}\n    y[0] = v\n"
    );
    let graph = chain(&format!("f32[lane={lanes}]"), &source, &["spin"], "").unwrap();
    let input: Vec<u8> = (0..lanes).flat_map(|lane| (1.0 + lane as f32).to_le_bytes()).collect();
    Rig { graph, input: input.into(), tables: vec![] }
}

/// Each rig has a single firing, which takes minutes or more. So all polls but the first few come from within it.
#[test]
fn a_single_long_firing_is_given_up_at_once() {
    const LAST_POLL: usize = 5;
    let cases = [
        (64, "    for i in range(10**9):\n        v = sin(v) + 1"),
        (
            64,
            "    for i in range(1000):\n      for j in range(1000):\n        for k in range(1000):\n          v = sin(v)",
        ),
        (64, "    while v > 0:\n        v = sin(v) + 2"),
        (64, "    for i in range(i64(v) * 10**7):\n        v = sin(v) + 1"),
        (1, "    while v > 0:\n        for i in range(i64(v)):\n            v = sin(v) + 2"),
        // Here it is the lanes that are many.
        (1 << 20, "    for i in range(10**4):\n        v = sin(v) + 1"),
    ];
    for (lanes, body) in cases {
        let (rig, polls) = (rig(lanes, body), AtomicUsize::new(0));
        let abandoned = || polls.fetch_add(1, Ordering::Relaxed) + 1 >= LAST_POLL;
        rig.compiled_unless(&Slice::default(), 1, &abandoned).unwrap();
        assert_eq!(polls.swap(0, Ordering::Relaxed), LAST_POLL, "compiled:\n{body}");
        let [output, _] = rig.interpreted_unless(&abandoned).unwrap();
        assert!(output.is_empty() && polls.into_inner() >= LAST_POLL, "interpreted:\n{body}");
    }
}

#[test]
fn the_search_for_a_fault_is_given_up_too() {
    // The second lane fails at once. The interpreter, which names the fault, must first get through the first lane.
    let rig = rig(4, "    assert v != 2\n    for i in range(10**9):\n        v = sin(v) + 1");
    let polls = AtomicUsize::new(0);
    assert!(rig.compiled_unless(&Slice::default(), 1, &|| polls.fetch_add(1, Ordering::Relaxed) > 3).is_ok());
}

#[test]
fn polling_leaves_the_bits_alone() {
    let rig = rig(
        5,
        "    w = v\n    for i in range(300_000):\n        v = sin(v) + w\n        w = w * 0.5 + cos(v)",
    );
    let polls = AtomicUsize::new(0);
    let compiled = rig.compiled_unless(&Slice::default(), 1, &|| {
        // Arithmetic, so that the poll overwrites vector registers.
        (polls.fetch_add(1, Ordering::Relaxed) as f64).sin() > 2.0
    });
    assert_eq!(compiled, rig.interpreted());
    assert!(polls.into_inner() > 2, "the loop never polled");
}
