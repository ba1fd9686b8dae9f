//! Random faults from a seed. `GATEWAY_SEEDS=0..50000` runs more seeds than usual, or a single one.

use std::ops::Range;

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::digitiser::*;
use crate::layout::Layout;
use crate::oracle::{Oracle, Tally};
use crate::world::{Network, Setup, World};

const USUAL_SEEDS: Range<u64> = 0..600;

struct Adversary {
    dice: ChaCha8Rng,
}

impl Adversary {
    fn pick<T: Clone>(&mut self, choices: &[T]) -> T {
        choices.choose(&mut self.dice).unwrap().clone()
    }

    /// A length of time that is near one of the gateway's limits.
    fn span(&mut self) -> Tick {
        self.pick(&[1, 3, WAIT - 1, WAIT + 1, 3 * WAIT, 10 * WAIT])
    }

    fn setup(&mut self, seed: u64, layout: Layout) -> Setup {
        let lanes = layout.lanes_per_antenna();
        let false_rate = if seed.is_multiple_of(2) { 50.0 } else { f64::INFINITY };
        Setup {
            seed,
            layout,
            widths: (0..self.dice.random_range(1..=3)).map(|_| lanes * self.pick(&[1, 1, 2, 3, 4])).collect(),
            standbys: self.pick(&[0, 0, 1, 2]),
            frame: self.pick(&[1, 2, 3, 5]) * STRETCH,
            origin: self.pick(&[1 << 24, (1 << 32) - layout.step() * position(2 * SECOND)]),
            behind: self.pick(&[0, 0, 40, 400]),
            buffer_packets: lanes * self.pick(&[250, 1_000_000]),
            // Crystals are off by up to 100 parts in a million.
            rate_factor: self.pick(&[1.0, 1.0, 1.0, 1.0, 1.0, 1.0001, 1.0001, 0.9999, 0.9999, false_rate]),
            close: self.dice.random_bool(0.3),
            ..Setup::of(&[])
        }
    }

    fn attack_digitiser(&mut self, world: &mut World) {
        let (antennas, span) = (world.digitisers.len(), self.span());
        let antenna = self.dice.random_range(0..antennas);
        match self.dice.random_range(0..7) {
            0 => world.digitisers[antenna].restart(),
            1 => world.send_stop_heap(antenna),
            2 => world.digitisers[antenna].error = self.pick(&[0, 1, 1, -1]) * self.pick(&[span, 4200]),
            3 => {
                let error = std::mem::replace(&mut world.digitisers[antenna].error, self.pick(&[span, 8000]));
                world.run(2 * HEAP).digitisers[antenna].error = error;
            }
            4 if self.dice.random_bool(0.3) => world.digitisers[antenna].drift = self.pick(&[-4, -1, 1, 4]),
            5 if self.dice.random_bool(0.2) => world.stall(span),
            _ => {
                let slice = world.slices.choose(&mut self.dice).unwrap().antennas.clone();
                world.silence(
                    self.pick(&[antenna..antenna + 1, slice, 0..antennas]),
                    self.pick(&[span, span, 600]),
                );
            }
        }
    }

    /// Holds up some paths, while the clock on one of them may go wrong or be put right.
    fn delay_paths(&mut self, world: &mut World) {
        let (antennas, until) = (world.digitisers.len(), world.around.now + self.span().max(self.span()));
        let antenna = self.dice.random_range(0..antennas);
        let delayed =
            self.pick(&[antenna..antenna + 1, antenna..antenna + 1, antenna..antennas, 0..antennas]);
        world.digitisers[delayed].iter_mut().for_each(|it| it.delayed_until = until);
        for _ in 0..self.dice.random_range(0..=2) {
            world.digitisers[antenna].error = self.pick(&[0, 1, -1, -1]) * self.span();
            world.run(self.span());
        }
    }

    fn attack_gateway(&mut self, world: &mut World) {
        let (index, now) = (self.dice.random_range(0..world.processes.len()), world.around.now);
        let (process, until) = (&mut world.processes[index], now + self.span());
        match self.dice.random_range(0..7) {
            0 | 1 => process.paused_until = until,
            2 | 3 => process.deaf_until = until,
            4 => process.isolated_until = until,
            5 => process.signal(now),
            _ => world.kill(index),
        }
    }

    fn attack_surroundings(&mut self, world: &mut World) {
        let (slice, until) = (self.dice.random_range(0..world.slices.len()), world.around.now + self.span());
        match self.dice.random_range(0..7) {
            0 => {
                world.network = Network {
                    loss: self.pick(&[0.0, 0.01, 0.1, 0.5]),
                    repeats: self.pick(&[0.0, 0.2]),
                    jitter: self.pick(&[0, 2, WAIT / 2, WAIT - 1, WAIT - 1, 3 * WAIT]),
                    link_delay: self.pick(&[0, 0, 3, 3 * WAIT]),
                };
            }
            1 if world.gateways_of(slice) < 3 && world.around.controller.is_some() => {
                world.start_gateway(slice)
            }
            2 => world.slices[slice].cut_until = until,
            3 => world.around.full_until = until,
            4 if self.dice.random_bool(0.5) => world.around.controller = None,
            5 => world.around.call_delay = self.pick(&[0, 0, 2, WAIT / 2, 2 * WAIT]),
            6 => world.around.store_delay = self.pick(&[0, 5, WAIT]),
            _ => world.elect_leader(),
        }
    }

    /// All is well for a while. Then an active gateway may die, and any digitisers but one do. Output must keep up.
    fn heal(&mut self, world: &mut World) {
        (world.network, world.around.full_until) = (Network::default(), 0);
        (world.around.call_delay, world.around.store_delay) = (0, 0);
        if world.around.controller.is_none() {
            world.elect_leader();
        }
        let delayed_until = world.digitisers.iter().map(|it| it.delayed_until).max().unwrap();
        world.run(delayed_until - world.around.now).digitisers.fill(Digitiser::default());
        for process in &mut world.processes {
            (process.paused_until, process.deaf_until, process.isolated_until) = (0, 0, 0);
        }
        world.run(4 * WAIT);
        while let Some(index) = world.processes.iter().position(|it| it.is_signalled) {
            world.kill(index);
        }
        for slice in 0..world.slices.len() {
            if world.gateways_of(slice) == 0 {
                world.start_gateway(slice);
            }
        }
        demand_output(world.run(6 * WAIT), "live");
        let has_standby = |slice| world.gateways_of(slice) > 1;
        let mut processes = world.processes.iter();
        if let Some(active) =
            processes.position(|it| world.slices[it.slice].holder == Some(it.id) && has_standby(it.slice))
        {
            world.kill(active);
            demand_output(world.run(SECOND), "takeover within a second");
        }
        let antennas = world.digitisers.len();
        let dead = self.dice.random_range(0..antennas);
        world.silence(rand::seq::index::sample(&mut self.dice, antennas, dead), FOR_EVER);
        demand_output(world.run(6 * WAIT), "live");
    }
}

fn demand_output(world: &mut World, invariant: &'static str) {
    if world.slices.iter().all(|it| !it.has_ended) {
        let oracle = &mut world.around.oracle;
        let lag = oracle.truth - world.slices.iter().map(|it| it.end).min().unwrap();
        oracle.demand(invariant, lag <= 2 * WAIT + world.around.setup.frame, lag);
        oracle.count(invariant);
    }
}

fn run(seed: u64, has_delays: bool, layout: Layout) -> Oracle {
    run_with(seed, has_delays, layout, |_| {})
}

/// `meddle` is called before each fault.
fn run_with(seed: u64, has_delays: bool, layout: Layout, mut meddle: impl FnMut(&mut World)) -> Oracle {
    let mut adversary = Adversary { dice: ChaCha8Rng::seed_from_u64(seed) };
    let mut world = World::new(adversary.setup(seed, layout));
    // Delays have dice of their own, so that each seed has the same other faults with them and without.
    let mut delayer = Adversary { dice: ChaCha8Rng::seed_from_u64(seed.rotate_left(32) + 1) };
    for _ in 0..adversary.dice.random_range(3..=40) {
        meddle(&mut world);
        match adversary.dice.random_range(0..8) {
            0..3 => adversary.attack_digitiser(&mut world),
            3..5 if !world.processes.is_empty() => adversary.attack_gateway(&mut world),
            _ => adversary.attack_surroundings(&mut world),
        }
        if has_delays && delayer.dice.random_bool(0.25) {
            delayer.delay_paths(&mut world);
        }
        world.run(adversary.pick(&[0, 1, 7, 30, 60]));
    }
    if adversary.dice.random_bool(0.5) {
        adversary.heal(&mut world);
    }
    if world.around.setup.close {
        world.silence(0..world.digitisers.len(), FOR_EVER);
        (0..world.digitisers.len()).for_each(|antenna| world.send_stop_heap(antenna));
        world.await_exits(2 * SECOND);
    }
    world.finish()
}

#[test]
fn no_seed_breaks_an_invariant() {
    run_seeds(false, Layout::Plain);
}

#[test]
fn no_seed_breaks_an_invariant_on_delayed_paths() {
    run_seeds(true, Layout::Plain);
}

#[test]
fn no_seed_breaks_an_invariant_with_heaps_of_one_polarisation() {
    run_seeds(true, Layout::Digitiser);
}

#[test]
fn no_seed_breaks_an_invariant_with_channel_major_heaps() {
    run_seeds(true, Layout::FEngine);
}

#[test]
fn no_seed_breaks_an_invariant_with_frames_shorter_than_a_stretch() {
    run_seeds(true, Layout::Vdif);
}

#[test]
fn no_seed_breaks_an_invariant_while_slices_move() {
    let (mut relieved, mut given_up, mut failures) = (0, 0, vec![]);
    for seed in seeds() {
        let mut mover = ChaCha8Rng::seed_from_u64(seed.rotate_left(32) + 2);
        let oracle = run_with(seed, seed.is_multiple_of(2), Layout::Plain, |world| {
            let index = mover.random_range(0..2 * world.processes.len().max(1));
            (index < world.processes.len()).then(|| world.move_slice(index));
        });
        relieved += u64::from(oracle.tally.contains_key("a gateway was relieved"));
        given_up += u64::from(oracle.tally.contains_key("a turn was given up"));
        failures
            .extend(oracle.broken.iter().map(|(invariant, how)| format!("seed {seed}: {invariant} {how}")));
    }
    assert!(failures.is_empty(), "{failures:#?}");
    assert!(relieved.min(given_up) >= (seeds().end - seeds().start) / 100, "{relieved} and {given_up}");
}

#[test]
fn a_move_salvages_nothing_and_delays_no_frame() {
    let worst_delay = |moves: usize| {
        let mut world = World::new(Setup { standbys: 2, ..Setup::of(&[2]) });
        world.around.store_delay = 5;
        for step in 1..=6 {
            world.run(SECOND);
            assert!(step > moves || world.move_slice(step % 3).is_some());
        }
        let oracle = &world.run(SECOND).around.oracle;
        assert!(oracle.broken.is_empty() && oracle.salvage.is_empty() && oracle.delays[0].is_empty());
        assert_eq!(oracle.tally.get("a gateway was relieved").copied().unwrap_or(0), moves as u64);
        oracle.delays[1].iter().copied().max()
    };
    assert_eq!(worst_delay(6), worst_delay(0));
}

#[test]
fn elections_do_not_widen_the_tolerance_for_a_clock_that_is_ahead() {
    let broken = run(6169, true, Layout::Plain).broken;
    assert!(broken.is_empty(), "{broken:?}");
}

#[test]
fn a_clock_that_lags_is_doubted_although_the_other_antennas_look_early() {
    let broken = run(5657, true, Layout::Plain).broken;
    assert!(broken.is_empty(), "{broken:?}");
}

pub fn seeds() -> Range<u64> {
    std::env::var("GATEWAY_SEEDS").map_or(USUAL_SEEDS, |text| {
        let (first, end) = text.split_once("..").expect("a range, such as 0..50000");
        first.parse().unwrap()..end.parse().unwrap()
    })
}

fn run_seeds(has_delays: bool, layout: Layout) {
    let seeds = seeds();
    let (mut tally, mut failures) = (Tally::new(), vec![]);
    for seed in seeds.clone() {
        let mut oracle = std::panic::catch_unwind(|| run(seed, has_delays, layout))
            .unwrap_or_else(|_| panic!("seed {seed} panicked"));
        if !oracle.is_outvoted && !oracle.is_misled {
            oracle.count("all premises held");
        }
        let broken = oracle.broken.keys().map(|it| format!("BROKEN: {it}"));
        for what in oracle.fates().into_iter().chain(oracle.tally.into_keys()).chain(broken) {
            *tally.entry(what).or_default() += 1;
        }
        failures
            .extend(oracle.broken.iter().map(|(invariant, how)| format!("seed {seed}: {invariant} {how}")));
    }
    println!("Seeds in which each thing happened: {tally:#?}");
    failures.iter().for_each(|it| println!("{it}"));
    assert!(failures.is_empty(), "invariants were broken {} times", failures.len());

    let hazards = [
        "Late",
        "Behind",
        "Early",
        "Conflicting",
        "Incomplete",
        "Overflowed",
        "Unconfirmed",
        "Stopped",
        "Crashed",
        "a gateway was deposed",
        "a predecessor left gaps",
        "a reply took longer than the wait",
        "a standby supplied samples",
        "a standby took over",
        "a wrong packet came before the array had passed it",
        "a wrong packet came in time",
        "all premises held",
        "live",
        "salvaged samples were acquitted",
        "stop heaps ended a stream",
        "takeover within a second",
        "timestamps wrapped",
    ];
    for hazard in hazards {
        assert!(tally.get(hazard).unwrap_or(&0) >= &((seeds.end - seeds.start) / 100), "too rare: {hazard}");
    }
}
