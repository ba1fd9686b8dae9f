//! The limits that no receiver can escape. Each test runs two situations that give a gateway the same packets at the same
//! times, although the right answer to one is wrong for the other. See journal/twins-at-the-gateway.md.

use std::collections::{BTreeSet, HashSet};

use crate::digitiser::*;
use crate::long_heaps::Sky;
use crate::world::{Setup, World};

const LENGTH: Tick = 8 * SECOND;
/// When the two situations part.
const PARTING: Tick = 3 * SECOND;

/// Checks that they are twins and are treated so. Returns how many packets the stream has wrongly in each, and how many
/// rightly stamped ones it lacks.
fn fates(twins: [Sky; 2]) -> [[usize; 2]; 2] {
    let heard = twins
        .each_ref()
        .map(|sky| Vec::from_iter(sky.packets.iter().map(|it| (it.0, it.1.antenna, it.1.label))));
    assert_eq!(heard[0], heard[1], "a receiver could tell them apart");
    let streams = twins.each_ref().map(|sky| sky.receive()[0].clone());
    let places =
        |stream: &HashSet<Samples>| BTreeSet::from_iter(stream.iter().map(|it| (it.antenna, it.label)));
    assert_eq!(places(&streams[0]), places(&streams[1]));
    [0, 1].map(|it| {
        let right = twins[it].packets.iter().map(|it| it.1).filter(|it| it.label == it.taken);
        [
            streams[it].iter().filter(|it| it.label != it.taken).count(),
            right.filter(|samples| !streams[it].contains(samples)).count(),
        ]
    })
}

/// Five antennas' packets, by label. `error` is how far a clock is ahead, and `lateness` how long after its label it arrives.
fn sky(
    heap: Tick,
    error: impl Fn(usize, Tick) -> Tick,
    lateness: impl Fn(usize, Tick) -> Option<Tick>,
) -> Sky {
    let mut sky =
        Sky::staged(5, heap, LENGTH, |antenna, label| Some([label, label + 1 + lateness(antenna, label)?]));
    for (arrival, samples, _) in &mut sky.packets {
        samples.taken -= error(samples.antenna, samples.label);
        assert!(samples.taken < *arrival, "no packet arrives before it is sampled");
    }
    sky
}

/// From the parting on, the first `antennas` have this value.
fn after_parting(antennas: usize, value: Tick) -> impl Fn(usize, Tick) -> Tick + Copy {
    move |antenna, label| if antenna < antennas && label >= PARTING { value } else { 0 }
}

const RIGHT: fn(usize, Tick) -> Tick = |_, _| 0;
const PROMPT: fn(usize, Tick) -> Option<Tick> = |_, _| Some(0);

#[test]
fn a_clock_that_is_ahead_on_a_path_that_is_as_slow_is_a_right_one_on_a_prompt_path() {
    let [right, ahead] = fates([sky(HEAP, RIGHT, PROMPT), sky(HEAP, after_parting(1, SECOND), PROMPT)]);
    assert!(right == [0, 0] && ahead[0] > 0);
}

#[test]
fn the_start_of_a_burst_that_is_one_heap_ahead_is_that_of_a_paced_heap_if_the_rest_of_both_is_lost() {
    let (heap, error) = (SECOND, after_parting(1, SECOND));
    let only_starts = move |antenna, label| (error(antenna, label) == 0 || label % heap < 5).then_some(0);
    let [paced, ahead] = fates([sky(heap, RIGHT, only_starts), sky(heap, error, only_starts)]);
    assert!(paced == [0, 0] && ahead[0] > 0);
}

#[test]
fn a_clock_that_lags_while_the_others_are_delayed_by_as_much_is_a_right_one_that_is_delayed_too() {
    let delayed = |antenna, label| Some(after_parting(5, SECOND)(antenna, label));
    let [right, lagging] = fates([sky(HEAP, RIGHT, delayed), sky(HEAP, after_parting(1, -SECOND), delayed)]);
    assert!(right == [0, 0] && lagging[0] > 0);
}

#[test]
fn a_lone_clock_that_is_wrong_from_the_start_is_a_right_one() {
    let alone = |antenna, _| (antenna == 0).then_some(SECOND);
    let [delayed, lagging] = fates([sky(HEAP, RIGHT, alone), sky(HEAP, |_, _| -SECOND, alone)]);
    assert!(delayed == [0, 0] && lagging[0] > 0);
}

#[test]
fn without_a_sample_rate_a_clock_that_is_ahead_is_a_right_one_of_a_faster_playback() {
    let first = |antenna, _| Some(if antenna == 0 { 0 } else { WAIT / 2 });
    let skies = [sky(HEAP, RIGHT, first), sky(HEAP, after_parting(1, SECOND), first)];
    let [right, ahead] = fates(skies.map(|it| Sky { has_rate: false, ..it }));
    assert!(right == [0, 0] && ahead[0] > 0);
}

/// In the second, all are delayed, and two clocks have jumped ahead by as much. They are believed until the delay shows.
#[test]
fn a_prompt_minority_beside_a_delayed_majority_is_one_whose_clocks_are_ahead() {
    let delayed =
        |antenna, label| Some(if antenna < 2 { 0 } else { after_parting(5, SECOND)(antenna, label) });
    let [prompt, ahead] = fates([sky(HEAP, RIGHT, delayed), sky(HEAP, after_parting(2, SECOND), delayed)]);
    // Their right samples are doubted, because otherwise wrong ones would be believed.
    assert!(prompt[0] == 0 && prompt[1] as Tick > 4 * SECOND && (ahead[0] as Tick) < 3 * SECOND);
}

#[test]
fn a_steady_delay_is_a_clock_that_lags() {
    let late = |antenna, label| Some(after_parting(1, SECOND)(antenna, label));
    let [delayed, lagging] = fates([sky(HEAP, RIGHT, late), sky(HEAP, after_parting(1, -SECOND), late)]);
    assert!(delayed[1] > 0 && lagging == [0, 0]);
}

#[test]
fn what_only_a_killed_gateway_has_heard_is_what_was_never_sent() {
    let streams = [false, true].map(|is_silent| {
        let mut world = World::new(Setup::of(&[4]));
        world.run(SECOND).around.full_until = 2 * SECOND;
        world.silence(0..if is_silent { 4 } else { 0 }, SECOND - 1);
        world.run(SECOND - 1).kill(0);
        world.run(HEAP).start_gateway(0);
        world.run(2 * SECOND);
        let oracle = world.finish();
        (oracle.crashed.len(), oracle.stream, oracle.salvage)
    });
    let [heard, never_sent] = streams;
    assert!(heard.0 > 300 && never_sent.0 < 20);
    assert!(heard.1 == never_sent.1 && heard.2 == never_sent.2, "its successor was given something else");
}
