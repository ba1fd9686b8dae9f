//! The policy in a fluid model: each supplier's backlog grows by what its slices bring, and falls by what its host carries.

use std::collections::BTreeSet;
use std::time::Duration;

use super::policy::{Claim, Ground, Move, Policy, Reading, SupplierId};
use crate::Time;
use crate::machine::ms;
use crate::model::block::SourceId;
use crate::model::view::HostId;
use crate::rng::Rng;
use crate::wire::supply::{OrderId, REPORT_INTERVAL, Takeover};

const STEP: Duration = ms(50);
/// In antennas, as all widths and capacities are.
const STRONG: f64 = 5.0;
const USUAL_LATENESS: Duration = ms(100);

struct Host {
    id: HostId,
    capacity: f64,
    /// What the dealer makes of its node.
    fitness: f64,
    /// It neither sends nor reports before this.
    stopped_until: Time,
    obeys: bool,
    reach: Option<BTreeSet<SourceId>>,
    /// It reports, but gets no samples. With a capacity of zero it has samples, and cannot store them.
    is_blocked: bool,
    awaited: Vec<SourceId>,
}

struct Slice {
    width: usize,
    host: usize,
    order: OrderId,
    /// In seconds of the stream.
    backlog: f64,
    is_handing_over: bool,
    is_absent: bool,
    /// It moves by itself only while the array `is_counting`.
    acknowledged: u64,
}

struct Array {
    now: Time,
    hosts: Vec<Host>,
    slices: Vec<Slice>,
    is_counting: bool,
    fill_after: Option<Duration>,
}

impl Ground for Array {
    fn open_slices(&self) -> impl Iterator<Item = SourceId> {
        0..self.slices.len()
    }

    fn width(&self, slice: SourceId) -> usize {
        self.slices[slice].width
    }

    fn is_fed(&self, slice: SourceId) -> bool {
        self.hosts[self.slices[slice].host].stopped_until <= self.now && !self.is_absent(slice)
    }

    fn is_idle(&self, slice: SourceId) -> bool {
        self.hosts[self.slices[slice].host].is_blocked
    }

    fn all_acknowledged(&self) -> impl Iterator<Item = u64> {
        self.slices.iter().map(|it| it.acknowledged)
    }

    fn is_absent(&self, slice: SourceId) -> bool {
        self.slices[slice].is_absent
    }

    fn ends_in_zeros(&self, slice: SourceId) -> bool {
        self.is_absent(slice) || self.is_idle(slice)
    }

    fn fill_after(&self) -> Option<Duration> {
        self.fill_after
    }

    fn limit(&self) -> u64 {
        u64::MAX
    }

    fn is_handing_over(&self, slice: SourceId) -> bool {
        self.slices[slice].is_handing_over
    }

    fn acknowledged(&self, slice: SourceId) -> u64 {
        self.slices[slice].acknowledged
    }

    fn lag(&self, slice: SourceId) -> Duration {
        Duration::from_secs_f64(self.slices[slice].backlog)
    }

    fn reaches(&self, supplier: SupplierId, slice: SourceId) -> bool {
        self.hosts[supplier as usize].reach.as_ref().is_none_or(|it| it.contains(&slice))
    }

    fn fitness(&self, host: HostId) -> Option<f64> {
        self.hosts.iter().find(|it| it.id == host).map(|it| it.fitness)
    }
}

struct Model {
    array: Array,
    policy: Policy,
    moves: Vec<Move>,
    /// Each report's lateness is off by up to this.
    noise: Duration,
    rng: Rng,
}

impl Model {
    /// Each host begins with a slice of so many antennas, or none. The policy has settled in.
    fn new(widths: &[usize]) -> Model {
        let hosts = (0..widths.len()).map(|number| Host {
            id: HostId::of(&number.to_string()),
            capacity: STRONG,
            fitness: 1.0,
            stopped_until: Time::ZERO,
            obeys: true,
            reach: None,
            is_blocked: false,
            awaited: Vec::new(),
        });
        let slices = widths.iter().enumerate().filter(|(_, width)| **width > 0).map(|(host, &width)| Slice {
            width,
            host,
            order: OrderId::FIRST,
            backlog: 0.0,
            is_handing_over: false,
            is_absent: false,
            acknowledged: 0,
        });
        let array = Array {
            now: Time::ZERO,
            hosts: hosts.collect(),
            slices: slices.collect(),
            is_counting: false,
            fill_after: None,
        };
        let mut model = Model { array, policy: Policy::default(), moves: vec![], noise: ms(20), rng: Rng(1) };
        model.run(4000);
        model
    }

    fn load(&self, host: usize) -> usize {
        self.array.slices.iter().filter(|it| it.host == host).map(|it| it.width).sum()
    }

    fn loads(&self) -> Vec<usize> {
        (0..self.array.hosts.len()).map(|host| self.load(host)).collect()
    }

    fn stop(&mut self, host: usize, milliseconds: u64) {
        self.array.hosts[host].stopped_until = self.array.now + ms(milliseconds);
    }

    /// Returns the longest backlog that there was, in seconds.
    fn run(&mut self, milliseconds: u64) -> f64 {
        let (end, mut worst) = (self.array.now + ms(milliseconds), 0.0_f64);
        while self.array.now < end {
            self.step();
            self.moves.extend(self.policy.decide(self.array.now, &self.array));
            worst = self.array.slices.iter().map(|it| it.backlog).fold(worst, f64::max);
        }
        worst
    }

    fn step(&mut self) {
        self.array.now += STEP;
        let (now, loads) = (self.array.now, self.loads());
        for slice in &mut self.array.slices {
            if slice.is_absent {
                (slice.backlog, slice.acknowledged) = (0.0, now.as_millis() as u64);
                continue;
            }
            let host = &self.array.hosts[slice.host];
            let is_still = now < host.stopped_until || host.is_blocked;
            let speed = if is_still { 0.0 } else { host.capacity / loads[slice.host] as f64 };
            if self.array.is_counting && speed > 0.0 {
                slice.acknowledged = ((now.as_secs_f64() - slice.backlog) * 1e3) as u64;
            }
            slice.backlog = (slice.backlog + STEP.as_secs_f64() * (1.0 - speed)).max(0.0);
        }
        let steps_apart = REPORT_INTERVAL.div_duration_f64(STEP) as usize;
        let turn = now.div_duration_f64(STEP).round() as usize % steps_apart;
        for host in (turn..loads.len()).step_by(steps_apart) {
            if now >= self.array.hosts[host].stopped_until {
                self.report(host);
            }
        }
    }

    fn report(&mut self, host: usize) {
        let own = self.array.slices.iter().enumerate().filter(|(_, it)| it.host == host && !it.is_absent);
        let claims = own.map(|(slice, it)| {
            let noise = self.noise * (self.rng.roll() % 100) as u32 / 100;
            let lateness = USUAL_LATENESS + noise + Duration::from_secs_f64(it.backlog);
            Claim { slice, order: it.order, lateness: Some(lateness) }
        });
        let Host { id, ref awaited, .. } = self.array.hosts[host];
        let reading =
            Reading { host: id, is_ready: true, claims: claims.collect(), awaited: awaited.clone() };
        self.policy.hear(self.array.now, host as SupplierId, reading);
        for order in self.policy.orders(host as SupplierId).filter(|_| self.array.hosts[host].obeys) {
            let slice = &mut self.array.slices[order.slice];
            (slice.host, slice.order, slice.is_absent) = (host, order.order(), false);
            slice.is_handing_over &= order.takeover() == Takeover::AtEdge;
        }
    }
}

#[test]
fn a_late_slice_moves_to_an_idle_supplier_within_a_second_and_stays_there() {
    let mut model = Model::new(&[3, 3, 3, 3, 0]);
    model.array.hosts[1].capacity = 1.5;
    assert!(model.run(30_000) < 0.6);
    assert_eq!((model.loads(), model.policy.moves()), (vec![3, 0, 3, 3, 3], 1));
    assert_eq!(model.moves[0].takeover(), Takeover::AtEdge);
}

#[test]
fn with_nobody_idle_it_trades_places_with_a_narrower_one() {
    let mut model = Model::new(&[3, 3, 3, 1]);
    model.array.hosts[0].capacity = 2.0;
    model.run(10_000);
    assert_eq!((model.loads(), model.moves.len()), (vec![1, 3, 3, 3], 2));
}

#[test]
fn with_nobody_narrower_either_a_calm_host_takes_a_second_slice_once_the_first_is_far_behind() {
    let mut model = Model::new(&[2, 3, 3, 2]);
    model.array.hosts[0].capacity = 1.6;
    model.run(2500);
    assert!(model.moves.is_empty());
    assert!(model.run(10_000) < 0.8);
    assert_eq!((model.loads(), model.moves.len()), (vec![0, 3, 3, 4], 1));
}

#[test]
fn an_idle_supplier_is_kept_for_a_host_that_could_not_carry_a_narrower_slice() {
    for (capacity, after) in [(2.4, [2, 3, 3, 3, 0]), (1.5, [0, 3, 3, 2, 3])] {
        let mut model = Model::new(&[3, 3, 3, 2, 0]);
        model.array.hosts[0].capacity = capacity;
        model.run(10_000);
        assert_eq!(model.loads(), after);
    }
}

#[test]
fn nothing_moves_when_all_are_late_or_under_noise_or_short_pauses() {
    let mut model = Model::new(&[3, 3, 3, 3, 3, 3, 0, 0]);
    model.noise = ms(200);
    model.run(60_000);
    for pause in 0..40 {
        model.stop(pause % 6, 100 + 10 * pause as u64);
        model.run(1550);
    }
    for (number, host) in model.array.hosts.iter_mut().enumerate() {
        host.capacity = 1.4 + 0.04 * number as f64;
    }
    assert!(model.run(30_000) > 10.0, "there was no overload");
    assert!(model.moves.is_empty(), "{:?}", model.moves);
}

#[test]
fn nothing_moves_onto_a_weak_host_or_back_to_one_that_was_just_late() {
    let mut model = Model::new(&[3, 3, 3, 3, 3, 0, 0]);
    model.array.hosts[5].fitness = 0.3;
    model.array.hosts[0].capacity = 1.5;
    model.run(3000);
    model.array.hosts[1].capacity = 2.0;
    model.run(5000);
    assert_eq!(model.loads(), [0, 3, 3, 3, 3, 0, 3]);
    model.array.hosts[5].fitness = 1.0;
    model.run(2000);
    assert_eq!(model.loads(), [0, 0, 3, 3, 3, 3, 3]);
}

#[test]
fn late_reports_of_a_slice_that_has_been_rescued_do_not_move_it_again() {
    let mut model = Model::new(&[3, 3, 3, 0, 0]);
    model.stop(0, 100_000);
    model.run(2000);
    assert_eq!(model.moves.len(), 1, "the slice was not rescued");
    for step in 0..10 {
        let claims = vec![Claim { slice: 0, order: OrderId::FIRST, lateness: Some(ms(2000 + 200 * step)) }];
        model.policy.hear(
            model.array.now,
            0,
            Reading { host: model.array.hosts[0].id, is_ready: true, claims, awaited: Vec::new() },
        );
        model.run(200);
    }
    assert_eq!(model.moves.len(), 1, "{:?}", model.moves);
}

#[test]
fn a_slice_goes_only_to_a_supplier_that_reaches_it() {
    let mut model = Model::new(&[3, 3, 3, 0, 0]);
    model.array.hosts[3].reach = Some([1].into());
    model.array.hosts[4].reach = Some([0].into());
    model.array.hosts[0].capacity = 1.0;
    model.stop(1, 100_000);
    model.run(5000);
    assert_eq!(Vec::from_iter(model.array.slices.iter().map(|it| it.host)), [4, 3, 2]);
}

#[test]
fn the_slices_of_dead_suppliers_go_to_those_with_the_least_load_for_their_fitness() {
    let mut model = Model::new(&[3, 3, 3, 1, 0, 0]);
    model.array.hosts[3].capacity = 2.0 * STRONG;
    (model.array.hosts[4].fitness, model.array.hosts[5].fitness) = (0.3, 0.6);
    model.run(5000);
    (0..2).for_each(|host| model.stop(host, 100_000));
    assert!(model.run(10_000) < 1.0);
    assert_eq!(model.loads(), [0, 0, 3, 4, 0, 3]);
    assert!(model.moves.iter().all(|it| it.takeover() == Takeover::AtOnce));
}

#[test]
fn rescues_that_come_to_nothing_pass_to_others_ever_more_slowly() {
    let mut model = Model::new(&[3, 0, 0]);
    model.array.hosts.iter_mut().for_each(|host| host.obeys = false);
    model.stop(0, 1_000_000);
    model.run(60_000);
    assert_eq!(Vec::from_iter(model.moves.iter().map(|it| it.to)), [1, 2, 1, 2]);
    model.array.hosts[2].obeys = true;
    model.run(1000);
    assert_eq!((model.loads(), model.policy.moves()), (vec![0, 0, 3], 1));
}

#[test]
fn a_handover_is_rescued_only_if_it_stands_still_behind_the_others() {
    let mut model = Model::new(&[3, 3]);
    model.array.slices[0].is_handing_over = true;
    model.run(20_000);
    model.array.slices[1].acknowledged = 100;
    for tokens in 1..10 {
        model.array.slices[0].acknowledged = tokens;
        model.run(4000);
    }
    assert!(model.moves.is_empty());
    model.run(20_000);
    assert_eq!((model.moves.len(), model.array.slices[0].is_handing_over), (1, false));
}

/// Four strong hosts have a slice each, and none is idle.
fn without_room_to_move() -> Model {
    let mut model = Model::new(&[1, 1, 1, 1]);
    model.array.is_counting = true;
    model.run(1000);
    model
}

#[test]
fn slices_that_store_nothing_are_rescued_however_many_they_are() {
    for blocked in 1..4 {
        let mut model = without_room_to_move();
        model.array.hosts[..blocked].iter_mut().for_each(|host| host.is_blocked = true);
        model.run(60_000);
        assert!(model.array.slices.iter().all(|it| it.backlog == 0.0), "{:?}", model.moves);
    }
    let mut model = without_room_to_move();
    model.array.hosts[0].capacity = 0.0;
    assert!(model.run(60_000) < 6.0 && model.loads()[0] == 0);
}

#[test]
fn no_slice_is_rescued_while_the_cluster_stores_nothing() {
    let mut model = without_room_to_move();
    for host in 0..4 {
        model.array.hosts[host].capacity = 0.0;
        model.run(100);
    }
    model.run(60_000);
    assert!(model.moves.is_empty(), "{:?}", model.moves);
}

#[test]
fn a_slice_that_no_supplier_has_samples_for_moves_ever_more_rarely() {
    let mut model = without_room_to_move();
    model.array.hosts.iter_mut().for_each(|host| host.reach = Some([0].into()));
    model.array.hosts.iter_mut().for_each(|host| host.is_blocked = true);
    model.array.slices[0].acknowledged -= 100;
    model.run(100_000);
    let mut hosts = Vec::from_iter(model.moves.iter().map(|it| it.to));
    hosts[..3].sort_unstable();
    assert_eq!(hosts, [1, 2, 3, 0]);
}

#[test]
fn a_filled_slice_goes_back_to_a_supplier_that_has_samples() {
    for fill_after in [None, Some(ms(1000))] {
        let mut model = without_room_to_move();
        (model.array.fill_after, model.array.slices[0].is_absent) = (fill_after, true);
        model.run(1000);
        assert!(!model.array.slices[0].is_absent);
    }
}

#[test]
fn a_fill_lasts_while_all_suppliers_await_samples_and_ends_once_one_has_them() {
    for fill_after in [None, Some(ms(1000))] {
        let mut model = without_room_to_move();
        model.array.hosts.iter_mut().for_each(|host| host.awaited = vec![0]);
        (model.array.fill_after, model.array.slices[0].is_absent) = (fill_after, true);
        model.run(100_000);
        assert!(model.moves.is_empty(), "{:?}", model.moves);
        model.array.hosts[2].awaited.clear();
        model.run(500);
        assert_eq!((model.array.slices[0].is_absent, model.array.slices[0].host), (false, 2));
    }
}

#[test]
fn suppliers_that_cannot_say_when_they_have_samples_seldom_end_a_fill() {
    for (fill_after, tries) in [(None, 1..2), (Some(ms(1000)), 10..20)] {
        let mut model = without_room_to_move();
        model.array.fill_after = fill_after;
        for host in &mut model.array.hosts {
            (host.is_blocked, host.reach) = (true, Some([0].into()));
        }
        for _ in 0..100 {
            model.array.slices[0].is_absent = true;
            model.run(1100);
        }
        assert!(tries.contains(&model.moves.len()), "{:?}", model.moves);
    }
}

#[test]
fn a_leader_that_is_new_or_was_paused_waits_to_hear_from_everybody() {
    let mut model = Model::new(&[3, 3, 0]);
    model.policy = Policy::default();
    model.stop(0, 2000);
    model.run(5000);
    model.array.now += ms(3000);
    model.stop(1, 1000);
    model.run(5000);
    assert!(model.moves.is_empty(), "{:?}", model.moves);
}

/// A fifth of the hosts are weak, and every two seconds one recovers and another weakens. The dealer sees only half of that.
#[test]
fn two_hundred_drifting_hosts_stay_within_two_seconds() {
    let mut model = Model::new(&[vec![3; 144], vec![2; 40], vec![0; 16]].concat());
    let (mut weak, mut worst) = (std::collections::VecDeque::new(), 0.0_f64);
    for change in 0..100 {
        let host = (model.rng.roll() % 200) as usize;
        weak.push_back(host);
        let it = &mut model.array.hosts[host];
        it.capacity = 1.5 + (model.rng.roll() % 100) as f64 / 40.0;
        it.fitness = if change % 2 == 0 { 0.5 } else { 1.0 };
        if weak.len() > 40 {
            let it = &mut model.array.hosts[weak.pop_front().unwrap()];
            (it.capacity, it.fitness) = (STRONG, 1.0);
        }
        worst = worst.max(model.run(2000));
    }
    println!("a backlog of {worst} s, and {} moves", model.policy.moves());
    assert!(worst < 2.0 && (20..300).contains(&model.policy.moves()));
}
