//! Senders that describe their samples once, and some that later announce another layout, under seeded faults.
//!
//! Each gateway has a real decoder, which says whose packets it may use. The slice's record needs a controller, and its
//! handover note needs only the nodes. No two gateways share a folder.

use std::io::Write;
use std::sync::LazyLock;

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use retune_formats::spead::{
    Arrival, Decoder, DecoderOptions, Handler, Layout, Packetizer, Piece, Refusal, Verdict,
};
use retune_gateway::Gateway;
use retune_graph::{Elem, Shape, Slice as Part};

use crate::adversary::seeds;
use crate::digitiser::*;
use crate::oracle::Oracle;
use crate::slice::Slice;
use crate::world::{Setup, Surroundings, World};

/// A gateway's decoder, which is shown a packet of one sample in place of each real one.
pub struct Gate(Decoder);

struct IsUsable(bool);

impl Handler for IsUsable {
    fn piece(&mut self, piece: Piece) -> Result<(), Refusal> {
        self.0 = piece.is_layout_known;
        Ok(())
    }

    fn stop(&mut self, _: Arrival) {}
    fn refuse(&mut self, _: Arrival, _: &[u8], _: &Refusal) {}
    fn context(&mut self, _: Arrival, _: &[u8]) {}
}

fn sample(fits: bool) -> Shape {
    Shape::new(if fits { Elem::Ci8 } else { Elem::I16 }, &[("antenna", 1)])
}

/// Those with descriptors that do not fit, with ones that do, and with none.
static PACKETS: LazyLock<[Vec<u8>; 3]> = LazyLock::new(|| {
    [Some(false), Some(true), None].map(|fits| {
        let (mut sender, mut packet) =
            (Packetizer::new("x", &sample(fits != Some(false)), &Part::default(), None, 9000), vec![]);
        sender.token(0, &[0; 2], fits.is_some(), |it| packet.write_all(it)).unwrap();
        packet
    })
});

impl Gate {
    pub fn new(is_layout_stated: bool) -> Gate {
        Gate(Decoder::new(DecoderOptions {
            layout: Layout { sample: sample(true), covers_array: true, items: None },
            wait: time(WAIT),
            buffer_bytes: 1 << 20,
            joins_heaps: false,
            inherits_names: false,
            is_layout_stated,
        }))
    }

    /// Whether a packet may be used. It has descriptors if `fits` says what they state.
    pub fn admits(&mut self, antenna: usize, arrival: Tick, fits: Option<bool>) -> bool {
        let (arrival, mut is_usable) =
            (Arrival { sender: address(antenna), time: time(arrival) }, IsUsable(false));
        self.0.handle_datagram(arrival, &PACKETS[fits.map_or(2, usize::from)], &mut is_usable);
        is_usable.0
    }

    pub fn verdicts(&self) -> Vec<Verdict> {
        self.0.verdicts()
    }

    pub fn learn(&mut self, now: Tick, verdicts: &[Verdict], gateway: &mut Gateway, slice: &Slice) {
        self.0.handle_verdicts(time(now), verdicts);
        for (lane, antenna) in slice.antennas.clone().enumerate() {
            if self.0.may_have_misread(address(antenna), 0) {
                gateway.handle_misread(lane);
            }
        }
    }

    /// Reads the record. The active gateway also writes it, and the handover note if it reaches the nodes.
    pub fn keep(&mut self, slice: &mut Slice, [is_active, has_nodes]: [bool; 2], around: &mut Surroundings) {
        if around.controller.is_some() {
            self.0.handle_fitting_sockets(&slice.sockets);
        }
        if is_active && around.controller.is_some() {
            slice.sockets = self.0.fitting_sockets();
        }
        if is_active && has_nodes {
            slice.handover = self.verdicts();
            for antenna in
                slice.antennas.clone().filter(|&it| around.oracle.contradicted.contains(&(slice.holder, it)))
            {
                around.oracle.refused_at.entry(antenna).or_insert(around.oracle.truth);
            }
        }
    }
}

/// Without `has_handovers`, successors get only the record.
fn run(seed: u64, has_handovers: bool) -> Oracle {
    let mut dice = ChaCha8Rng::seed_from_u64(seed);
    let is_layout_stated = Some(dice.random_bool(0.3));
    let mut world = World::new(Setup { seed, is_layout_stated, has_handovers, ..Setup::of(&[4]) });
    (0..4).for_each(|antenna| world.describe(antenna, true));
    world.run(SECOND);
    for _ in 0..20 {
        let until = world.around.now + [1, WAIT, SECOND].choose(&mut dice).unwrap();
        let index = (!world.processes.is_empty()).then(|| dice.random_range(0..world.processes.len()));
        match (dice.random_range(0..10), index) {
            (0 | 1, _) => world.describe(dice.random_range(1..4), false),
            (2, _) => world.around.controller = None,
            (3, _) => world.slices[0].cut_until = until,
            (4, _) => world.silence(0..4, until - world.around.now),
            (5, Some(index)) => world.kill(index),
            (6, Some(index)) => world.processes[index].deaf_until = until,
            (7, Some(index)) => world.processes[index].isolated_until = until,
            _ if world.around.controller.is_none() => world.elect_leader(),
            _ if world.processes.len() < 2 => world.start_gateway(0),
            _ => {}
        }
        world.run(*[1, 7, 30].choose(&mut dice).unwrap());
    }
    world.elect_leader();
    world.start_gateway(0);
    let now = world.run(SECOND).around.now;
    let is_used = world.processes.iter_mut().flat_map(|it| &mut it.gate).all(|it| it.admits(0, now, None));
    world.around.oracle.demand("a sound sender is used", is_used, 0);
    world.around.oracle
}

#[test]
fn no_seed_breaks_an_invariant_when_senders_change_their_layout() {
    let (mut refusals, mut failures) = (0, vec![]);
    for seed in seeds() {
        let oracle = run(seed, true);
        failures
            .extend(oracle.broken.iter().map(|(invariant, how)| format!("seed {seed}: {invariant} {how}")));
        refusals += oracle.refused_at.len();
    }
    println!("Seeds in which each thing happened: {{\"refusals\": {refusals}}}");
    failures.iter().for_each(|it| println!("{it}"));
    assert!(failures.is_empty(), "invariants were broken {} times", failures.len());
    assert!(refusals >= seeds().count());
}

#[test]
fn a_gateway_that_hears_a_change_only_when_it_is_repeated_takes_back_what_came_since_the_first() {
    let (mut first, mut second) = (Gate::new(false), Gate::new(false));
    assert!(second.admits(0, 0, Some(true)));
    first.admits(0, SECOND, Some(false));
    assert!(second.admits(0, SECOND + 1, None));
    second.admits(0, 2 * SECOND, Some(false));
    assert!(!second.0.may_have_misread(address(0), 0));
    second.0.handle_verdicts(time(2 * SECOND), &first.verdicts());
    assert!(second.0.may_have_misread(address(0), 0));
}

#[test]
fn control_the_record_alone_lets_a_successor_misread_them() {
    assert!((0..100).any(|seed| run(seed, false).broken.contains_key("nothing misread")));
}
