//! What the tuner does when its model is wrong: it measures stages, tries plans, and says what it does not know.

use retune_compiler::{Choices, Layout, Machines, Proposal, best};
use retune_graph::StageId;
use retune_tuner::{Evidence, Tuner};

use crate::cases::{NODES, noisy, start};
use crate::plant::{Condition, Plant, SOUND, program, truth};

/// The model's best plan for heavy state, which has two pieces, at this part of what the model gives it.
fn heavy_state(load: f64) -> (Plant, Tuner) {
    let (mut plant, tuner) = start("heavy-search", Layout::Dealt, load);
    let graph = program("heavy-search");
    plant.present = best(&graph, &truth(&graph, &[SOUND; NODES])).unwrap().1;
    assert_eq!(plant.present.plan().pieces.len(), 2);
    (plant, tuner)
}

fn trials(plant: &Plant) -> usize {
    plant.switches.iter().filter(|(_, why)| why.contains("is tried")).count()
}

#[test]
fn a_plan_that_the_model_underrates_is_found_by_trying() {
    let (mut plant, mut tuner) = heavy_state(0.9);
    plant.luck = |plan| if plan.plan().pieces.len() == 2 { 0.6 } else { 1.0 };
    plant.run(&mut tuner, 30.0, |_, _| SOUND);
    assert!(trials(&plant) > 0 && plant.limit > plant.demand, "{:#?}", plant.switches);
    let switches = plant.switches.len();
    plant.run(&mut tuner, 200.0, |_, _| SOUND);
    assert_eq!(plant.switches.len(), switches, "{:#?}", plant.switches);
}

#[test]
fn a_load_that_rises_beyond_the_plan_is_answered_by_a_trial() {
    let (mut plant, mut tuner) = heavy_state(0.3);
    plant.luck = |plan| if plan.plan().pieces.len() == 2 { 0.5 } else { 1.0 };
    plant.run(&mut tuner, 100.0, |_, _| SOUND);
    assert_eq!(plant.switches, []);
    plant.demand *= 2.0;
    plant.run(&mut tuner, 15.0, |_, _| SOUND);
    assert!(trials(&plant) > 0, "{}", plant.last_stay);
}

#[test]
fn plans_that_lose_are_withdrawn_and_none_is_tried_twice() {
    let (mut plant, mut tuner) = heavy_state(2.0);
    let first = Choices::of(&plant.present.compiled);
    plant.luck = |plan| if plan.plan().pieces.len() == 2 && is_dealt_first(plan) { 1.0 } else { 0.5 };
    let (mut tried, before) = (Vec::new(), plant.limit);
    for _ in 0..600 {
        let epoch = plant.epoch;
        plant.run(&mut tuner, 1.0, |_, _| SOUND);
        let choices = Choices::of(&plant.present.compiled);
        if plant.epoch != epoch && plant.switches.last().unwrap().1.contains("is tried") {
            assert!(choices != first && !tried.contains(&choices), "{:#?}", plant.switches);
            tried.push(choices);
        }
    }
    assert!((2..=6).contains(&tried.len()), "{:#?}", plant.switches);
    assert!(plant.limit > 0.97 * before && plant.delivered > 0.93 * 600.0 * before, "{:#?}", plant.switches);
}

#[test]
fn a_trial_that_loses_gives_way_to_the_very_plan_that_it_interrupted() {
    let (mut plant, mut tuner) = heavy_state(2.0);
    let first = plant.present.plan().clone();
    while trials(&plant) == 0 && plant.now < 30.0 {
        plant.run(&mut tuner, 0.25, |_, _| SOUND);
    }
    assert_eq!((trials(&plant), plant.switches.len()), (1, 1), "{:#?}", plant.switches);
    // Meanwhile some nodes seem quicker, so the same choices would now be placed otherwise.
    let uneven = |node: usize, _| Condition { granted: if node < 4 { 2.0 } else { 1.0 }, ..SOUND };
    plant.luck = |_| 0.5;
    while plant.epoch.0 < 3 && plant.now < 60.0 {
        plant.run(&mut tuner, 0.25, uneven);
    }
    assert!(plant.epoch.0 == 3 && *plant.present.plan() == first, "{:#?}", plant.switches);
}

fn is_dealt_first(plan: &Proposal) -> bool {
    plan.plan().pieces[0].crew.teams().is_empty()
}

/// Two hundred nodes drift, and deliver half of what their cores could. An operator had run another plan before.
#[test]
fn a_dealt_plan_that_waits_for_its_sources_is_left_alone() {
    let graph = program("kestrel");
    let (mut plant, mut tuner) = (Plant::new(&graph, 200, Layout::Dealt, 0.6), Tuner::new(&graph));
    let other = Plant::new(&graph, 200, Layout::Fetched, 0.6).present;
    let dealt = std::mem::replace(&mut plant.present, other);
    plant.paused = true;
    plant.run(&mut tuner, 10.0, |_, _| SOUND);
    (plant.present, plant.epoch, plant.paused) = (dealt, plant.epoch.next(), false);
    plant.luck = |_| 0.5;
    plant.waits_for_sources = true;
    let drifting = |node: usize, now: f64| {
        let granted =
            if node.is_multiple_of(3) { 0.65 + 0.35 * (now / 3.0 + node as f64).sin() } else { 1.0 };
        Condition { granted, ..SOUND }
    };
    plant.run(&mut tuner, 90.0, noisy(drifting));
    assert_eq!(plant.switches, []);
    assert!(plant.last_stay.contains("waits for input"), "{}", plant.last_stay);
}

#[test]
fn a_stage_that_is_dearer_than_it_claims_is_told_from_the_others_in_its_piece() {
    let (mut plant, mut tuner) = heavy_state(0.2);
    (plant.last_stage_dearer, plant.paused) = (10.0, true);
    plant.run(&mut tuner, 10.0, |_, _| SOUND);
    let stages = plant.present.plan().pieces[1].stages.clone();
    let corrections = tuner.machines(&Machines::alike(NODES)).corrections;
    let [first, last]: [StageId; 2] = [stages[0], stages[stages.len() - 1]];
    assert!((9.0..11.0).contains(&(corrections[&last] / corrections[&first])), "{corrections:?}");
    assert!(tuner.loads().iter().any(|load| load.stages == [last] && load.cores > 0.0));
}

#[test]
fn a_capacity_is_measured_flat_out_and_is_not_known_while_output_belies_it() {
    let (mut plant, mut tuner) = heavy_state(0.9);
    plant.luck = |_| 0.5;
    plant.paused = true;
    let mut estimates = Vec::new();
    for _ in 0..20 {
        plant.run(&mut tuner, 0.5, |_, _| SOUND);
        estimates.extend(tuner.estimate(plant.epoch).map(|it| (it.evidence, it.present / plant.limit)));
    }
    let is_honest =
        |&(evidence, ratio): &(Evidence, f64)| evidence == Evidence::Unknown || (0.8..1.25).contains(&ratio);
    assert!(estimates.iter().all(is_honest), "{estimates:?}");
    assert_eq!((estimates[0].0, estimates[estimates.len() - 1].0), (Evidence::Unknown, Evidence::Measured));
}
