//! Each decision tells what was measured, the gain expected and its bounds, the cost, and the gain then seen.

use retune_compiler::Layout;

use crate::cases::{SLOW, noisy, one, start};
use crate::plant::{Condition, SOUND};

/// The gain expected, its least and its most, and the gain seen, each as the new rate over the old.
fn gains(reason: &str) -> [f64; 4] {
    let signed = reason.split([' ', '%']).filter(|word| word.starts_with(['+', '-']));
    let ratios: Vec<f64> = signed.map(|word| 1.0 + word.parse::<f64>().unwrap() / 100.0).collect();
    ratios.try_into().unwrap_or_else(|_| panic!("{reason}"))
}

#[test]
fn new_shares_tell_a_gain_that_is_near_the_truth() {
    let troubles = [
        (SLOW, "the processor of node3"),
        (Condition { link: 80e6, ..SOUND }, "the link of node3"),
        (Condition { disk: 80e6, ..SOUND }, "the disk of node3"),
    ];
    for (trouble, cause) in troubles {
        let weather = |node, _| if node == 3 { trouble } else { SOUND };
        let (mut plant, mut tuner) = start("kestrel", Layout::Dealt, 0.7);
        plant.run(&mut tuner, 20.0, |_, _| SOUND);
        plant.run(&mut tuner, 0.25, weather);
        let before = plant.limit;
        plant.run(&mut tuner, 15.0, weather);
        let reason = &plant.sharings[0].1;
        assert!([cause, "It costs", "Seen 5.0 s later"].iter().all(|it| reason.contains(it)), "{reason}");
        let ([expected, least, most, seen], truth) = (gains(reason), plant.limit / before);
        assert!([expected, truth].iter().all(|gain| (least..most).contains(gain)), "{truth}: {reason}");
        assert!((seen / truth - 1.0).abs() < 0.15, "{truth}: {reason}");
    }
}

#[test]
fn shares_for_a_trouble_that_passes_are_seen_to_lose() {
    let (mut plant, mut tuner) = start("kestrel", Layout::Dealt, 0.75);
    plant.run(&mut tuner, 20.0, |_, _| SOUND);
    while plant.sharings.is_empty() {
        plant.run(&mut tuner, 0.25, |node, _| if node == 3 { SLOW } else { SOUND });
    }
    plant.run(&mut tuner, 10.0, |_, _| SOUND);
    let [expected, least, _, seen] = gains(&plant.sharings[0].1);
    assert!(expected > 2.0 && least < seen && seen < 1.0, "{:#?}", plant.sharings);
}

#[test]
fn every_change_of_shares_gets_one_outcome_however_soon_the_next_comes() {
    let (mut plant, mut tuner) = start("kestrel", Layout::Unfused, 3.0);
    plant.run(&mut tuner, 60.0, noisy(|node, now| if node == now as usize / 2 % 12 { SLOW } else { SOUND }));
    plant.paused = true;
    plant.run(&mut tuner, 6.0, one(0, SOUND));
    assert!(plant.sharings.len() > 10 && !plant.switches.is_empty(), "{:#?}", plant.sharings);
    for (_, reason) in &plant.sharings {
        let outcomes = reason.matches("Seen ").count() + reason.matches("could be seen").count();
        assert!(outcomes == 1 && reason.contains("(between "), "{reason}");
    }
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
