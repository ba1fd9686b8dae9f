//! What the tuner tells an operator: who is slow and why, and how a switch turned out.

use std::time::Duration;

use retune_compiler::{Epoch, Layout, NodeId, predict};
use retune_tuner::{Service, Tuner, Usage};

use crate::cases::{NODES, SLOW, noisy, one, start};
use crate::plant::{Condition, Plant, SOUND, truth};

fn named(tuner: &Tuner) -> Vec<(u32, &'static str)> {
    (0..NODES as u32)
        .filter_map(|node| Some((node, tuner.slowness(NodeId(node))?.cause.resource())))
        .collect()
}

#[test]
fn a_slow_processor_link_or_disk_is_named_for_as_long_as_it_lasts() {
    let troubles = [
        // A slow processor receives and writes slowly too.
        (Condition { link: 0.3 * SOUND.link, disk: 0.3 * SOUND.disk, ..SLOW }, "processor"),
        (Condition { efficiency: 0.4, ..SOUND }, "processor"),
        (Condition { link: 80e6, ..SOUND }, "link"),
        (Condition { disk: 80e6, ..SOUND }, "disk"),
    ];
    for (trouble, resource) in troubles {
        let (mut plant, mut tuner) = start("kestrel", Layout::Dealt, 0.7);
        plant.run(&mut tuner, 20.0, one(3, SOUND));
        plant.run(&mut tuner, 5.0, one(3, trouble));
        let mut weather = one(3, trouble);
        for _ in 0..60 {
            plant.run(&mut tuner, 1.0, &mut weather);
            assert_eq!(named(&tuner), [(3, resource)]);
        }
        assert!(plant.last_stay.contains(&format!("the {resource} of node3")), "{}", plant.last_stay);
        plant.run(&mut tuner, 10.0, one(3, SOUND));
        assert_eq!((named(&tuner), plant.switches), (vec![], vec![]));
    }
}

#[test]
fn under_a_quota_busy_nodes_are_not_named_beside_those_that_have_been_relieved() {
    let (mut plant, mut tuner) = start("kestrel", Layout::Dealt, 1.0);
    (plant.is_under_quota, plant.paused) = (true, true);
    plant.run(&mut tuner, 10.0, |_, _| SLOW);
    let graph = plant.present.compiled.graph.clone();
    plant.present = Plant::new(&graph, 2, Layout::CornerTurn, 1.0).present;
    plant.epoch = plant.epoch.next();
    plant.run(&mut tuner, 20.0, |_, _| SLOW);
    let loads = predict(&plant.present.compiled, &truth(&graph, &[SLOW; NODES])).nodes;
    assert!(loads[2..].iter().all(|it| it.processor < 0.6), "the others were not relieved");
    assert_eq!(named(&tuner), []);
    plant.run(&mut tuner, 5.0, |node, _| Condition { granted: if node == 1 { 0.1 } else { 0.3 }, ..SOUND });
    assert_eq!(named(&tuner), [(1, "processor")]);
}

#[test]
fn a_link_that_a_test_has_found_full_is_blamed_before_a_processor_that_is_only_crowded() {
    for (granted, resource) in [(0.5, "link"), (0.1, "processor")] {
        let (mut plant, mut tuner) = start("kestrel", Layout::Dealt, 0.5);
        plant.run(&mut tuner, 10.0, one(3, Condition { granted, ..SOUND }));
        assert_eq!(named(&tuner), [(3, "processor")]);
        plant.full_link = Some(3);
        plant.run(&mut tuner, 3.0, one(3, Condition { granted, link: 1e6, ..SOUND }));
        assert_eq!(named(&tuner), [(3, resource)]);
    }
}

#[test]
fn a_node_that_is_mostly_stopped_is_named_although_it_has_never_had_a_task() {
    let (_, mut tuner) = start("kestrel", Layout::Dealt, 0.0);
    for clock in [1, 2].map(Duration::from_secs) {
        let service = Service { stopped: 0.95, ..Service::default() };
        tuner.observe(clock, NodeId(3), &Usage { clock, service, ..Usage::default() });
    }
    let cause = tuner.slowness(NodeId(3)).unwrap().cause;
    assert_eq!(cause.text("node3"), "node3 is stopped for 95% of the time");
}

#[test]
fn links_that_are_all_scarce_are_known_and_only_the_worse_ones_are_blamed() {
    let (mut plant, mut tuner) = start("kestrel", Layout::Dealt, 0.3);
    let link = |node| [50e6, 90e6].get(node).copied().unwrap_or(250e6);
    plant.run(&mut tuner, 30.0, noisy(|node, _| Condition { link: link(node), ..SOUND }));
    assert_eq!(named(&tuner), [(0, "link"), (1, "link")]);
    assert!(
        (tuner.estimate(Epoch(1)).unwrap().present / plant.limit - 1.0).abs() < 0.1,
        "{}",
        plant.last_stay
    );
    assert!(plant.last_stay.contains("limited by the link"), "{}", plant.last_stay);
}

#[test]
fn a_switch_whose_gain_cannot_be_seen_says_so() {
    let (mut plant, mut tuner) = start("kestrel", Layout::Unfused, 10.0);
    while plant.switches.is_empty() {
        plant.run(&mut tuner, 0.25, |_, _| SOUND);
    }
    plant.run(&mut tuner, 3.0, |_, _| SOUND);
    plant.paused = true;
    plant.run(&mut tuner, 20.0, |_, _| SOUND);
    let notes: Vec<_> = plant.notes.iter().map(|(_, note)| note).collect();
    assert_eq!(notes, ["the operator took over before the gain of epoch 2 could be seen"]);
}
