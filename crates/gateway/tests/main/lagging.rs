//! Clocks that lag are not believed because the rest of the array is delayed, even if they are half of all.

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::adversary::seeds;
use crate::digitiser::*;
use crate::oracle::Oracle;
use crate::world::{Setup, World};

/// The first `wrong` antennas have been behind by `lag` for three seconds. A silence hid the slip.
fn with_lagging_clocks(setup: Setup, wrong: usize, lag: Tick) -> World {
    let mut world = World::new(setup);
    world.run(SECOND).silence(0..wrong, lag + WAIT);
    world.digitisers[..wrong].iter_mut().for_each(|it| it.error = -lag);
    world.run(lag + 3 * SECOND);
    world
}

/// Each packet from antenna `first` on takes `delay` longer, for so many ticks. The queue then drains at `speed`.
/// Returns whether that has set the clock back.
fn delay(world: &mut World, first: usize, delay: Tick, ticks: Tick, speed: Tick) -> bool {
    let clock = |world: &World| world.processes[0].gateway.clock_reading(time(1000)).unwrap()[0];
    let (before, mut has_gone_back) = (clock(world), false);
    for left in (0..ticks + delay / speed + 1).rev() {
        let until = world.around.now + 1 + delay.min(left * speed);
        world.digitisers[first..].iter_mut().for_each(|it| it.delayed_until = until);
        has_gone_back |= clock(world.run(1)) + position(WAIT) < before;
    }
    has_gone_back
}

fn stored_since(oracle: &Oracle, antenna: usize, first: Tick) -> Tick {
    oracle.stream.keys().filter(|it| it.0 == antenna && it.1 >= first).count() as Tick
}

#[test]
fn no_seed_breaks_an_invariant_when_the_array_is_delayed_beside_lagging_clocks() {
    let (mut returns, mut failures) = (0, vec![]);
    for seed in seeds().step_by(4) {
        let mut dice = ChaCha8Rng::seed_from_u64(seed);
        let cases: [(&[usize], usize); 7] =
            [(&[5], 2), (&[2, 3], 2), (&[1, 2], 1), (&[4], 2), (&[2, 2], 2), (&[3, 1], 2), (&[2], 1)];
        let ((widths, wrong), lag) = (*cases.choose(&mut dice).unwrap(), HEAP * dice.random_range(12..40));
        let mut world = with_lagging_clocks(Setup { seed, ..Setup::of(widths) }, wrong, lag);
        (world.around.call_delay, world.network.jitter) = (dice.random_range(0..3), dice.random_range(0..3));
        let (first, length) =
            (*[0, wrong].choose(&mut dice).unwrap(), *[lag, 2 * lag].choose(&mut dice).unwrap());
        let (ticks, speed) =
            (*[1, SECOND, 4 * SECOND].choose(&mut dice).unwrap(), *[1, 10].choose(&mut dice).unwrap());
        returns += u64::from(delay(&mut world, first, length, ticks, speed));
        world.run(3 * SECOND);
        let mut oracle = world.finish();
        let wrong = oracle.believed_wrongly();
        oracle.demand("nothing from the past", wrong.is_empty(), (wrong.len(), wrong.first()));
        failures
            .extend(oracle.broken.iter().map(|(invariant, how)| format!("seed {seed}: {invariant} {how}")));
    }
    println!("Seeds in which each thing happened: {{\"a delay set the clock back\": {returns}}}");
    failures.iter().for_each(|it| println!("{it}"));
    assert!(failures.is_empty(), "invariants were broken {} times", failures.len());
    assert!(returns >= seeds().count() as u64 / 20, "too few delays have set the clock back");
}

#[test]
fn a_lagging_clock_that_is_put_right_is_believed_at_once_and_after_a_stall_soon() {
    for stall in [0, 3 * SECOND] {
        let mut world = with_lagging_clocks(Setup::of(&[5]), 1, SECOND);
        world.stall(stall);
        world.digitisers[0].error += SECOND;
        let first = world.around.now + 1 + HEAP + if stall > 0 { SECOND } else { 0 };
        world.run(stall + 3 * SECOND);
        let oracle = world.finish();
        assert_eq!(stored_since(&oracle, 0, first), stored_since(&oracle, 1, first));
        assert!(stored_since(&oracle, 0, first) > SECOND);
    }
}

/// Either half may be the wrong one: the packets are the same, but for when the stream began.
#[test]
fn neither_half_is_believed_if_they_have_never_agreed() {
    for (widths, (behind, error)) in
        [&[4][..], &[2, 2]].into_iter().flat_map(|it| [(it, (SECOND, -SECOND)), (it, (0, SECOND))])
    {
        let mut world = World::new(Setup { behind, ..Setup::of(widths) });
        world.digitisers[..2].iter_mut().for_each(|it| it.error = error);
        world.run(4 * SECOND);
        let mended = world.around.oracle.truth;
        world.digitisers.fill(Digitiser::default());
        world.run(4 * SECOND);
        let oracle = world.finish();
        assert!(oracle.broken.is_empty(), "{:?}", oracle.broken);
        assert_eq!(oracle.believed_wrongly(), [], "{widths:?} {error}");
        assert!(
            (0..4).all(|it| stored_since(&oracle, it, mended + SECOND) >= 2 * SECOND),
            "{widths:?} {error}"
        );
    }
}

#[test]
fn a_gateway_that_starts_after_a_delay_does_not_believe_the_half_that_lags() {
    for has_new_leader in [false, true] {
        let mut world = with_lagging_clocks(Setup::of(&[4]), 2, SECOND);
        delay(&mut world, 2, SECOND, SECOND, 10);
        world.run(SECOND).kill(0);
        if has_new_leader {
            world.elect_leader();
        }
        world.start_gateway(0);
        world.run(5 * SECOND);
        assert_eq!(world.finish().believed_wrongly(), []);
    }
}

#[test]
fn a_playback_that_starts_again_before_the_end_of_the_stream_is_stored_from_there() {
    let mut world = World::new(Setup::of(&[4]));
    world.run(2 * SECOND).stall(2 * SECOND);
    world.run(SECOND).kill(0);
    world.start_gateway(0);
    world.digitisers.iter_mut().for_each(|it| it.error -= SECOND);
    world.run(5 * SECOND).silence(0..4, FOR_EVER);
    assert_eq!(stored_since(&world.finish(), 0, 2 * SECOND), 3 * SECOND);
}

#[test]
fn a_half_that_runs_ahead_of_an_agreed_clock_costs_the_other_nothing() {
    let mut world = World::new(Setup::of(&[2, 2]));
    world.run(SECOND).digitisers[..2].iter_mut().for_each(|it| it.error = SECOND);
    world.run(3 * SECOND);
    let oracle = world.finish();
    assert_eq!((oracle.believed_wrongly(), stored_since(&oracle, 3, 0) >= 4 * SECOND), (vec![], true));
}
