use std::collections::BTreeMap;
use std::sync::atomic::AtomicBool;

use retune_compiler::Epoch;
use retune_graph::Name;
use retune_harness::checker::Checker;
use retune_harness::outside::cores::Cores;
use retune_harness::progress::Observer;
use retune_harness::record::{Digest, Entry, Event, merge};

use crate::small;

const FRAMES: u64 = 20;

/// The shares together give the digests of one sequential run, and spot-check both sides of a cut.
fn check(program: &str) {
    let trial = small(&format!("program = '../programs/{program}.toml'\nconsumers = []"));
    let (job, graph) = (&trial.job, trial.job.graph());
    let record = [Entry { at: 0.0, event: Event::Epoch { epoch: Epoch(2), cut: 13 * graph.frame } }];
    let folder = tempfile::tempdir().unwrap();
    for share in ["0/3", "1/3", "2/3"] {
        let observer = Observer { listener: &drop, interrupted: &AtomicBool::new(false) };
        let checker = Checker { trial: &trial, frames: FRAMES, record: &record };
        checker.run(share.parse().unwrap(), &Cores::inherited().unwrap(), folder.path(), &observer).unwrap();
    }

    let stream = graph.inputs[0].stream;
    let input =
        trial.samples(&Name { stream, tokens: 0..FRAMES * graph.frame, region: graph[stream].shape.whole() });
    let outputs = retune_reference::run(graph, &job.loaded.table_versions().unwrap(), &[input]).unwrap();
    let mut checked = BTreeMap::<_, Vec<u64>>::new();
    for Entry { event, .. } in merge(folder.path()).unwrap() {
        let plain = matches!(event, Event::Plain(_));
        let (Event::Expected(Digest { consumer, tokens, hash })
        | Event::Plain(Digest { consumer, tokens, hash })) = event
        else {
            continue;
        };
        let (tap, size) = (&job.consumers[consumer], job.consumers[consumer].shape.bytes());
        let bytes = &outputs[tap.endpoint][tokens.start as usize * size..tokens.end as usize * size];
        assert!(blake3::hash(bytes).to_hex().starts_with(&hash));
        checked.entry((consumer, plain)).or_default().push(job.frame_of(tap, tokens.start));
    }
    for consumer in 0..job.consumers.len() {
        assert_eq!(checked[&(consumer, false)], Vec::from_iter(0..FRAMES));
        assert!([12, 13].iter().all(|frame| checked[&(consumer, true)].contains(frame)));
    }
}

#[test]
fn agrees_with_the_reference_without_state() {
    check("kestrel");
}

#[test]
fn agrees_with_the_reference_with_state() {
    check("search");
}
