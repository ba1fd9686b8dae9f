//! A telescope of a few antennas: digitisers, a network, gateways, a controller and the cluster's store.

use std::collections::BTreeMap;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use retune_array_clock::ArrayClock;
use retune_gateway::{Gateway, Settings};

use crate::descriptors::Gate;
use crate::digitiser::*;
use crate::layout::Layout;
use crate::oracle::Oracle;
use crate::process::Process;
use crate::slice::Slice;
use crate::true_clock::TrueClock;

/// What stays the same throughout a run.
#[derive(Clone, Debug)]
pub struct Setup {
    pub seed: u64,
    pub layout: Layout,
    /// The number of antennas in each slice.
    pub widths: Vec<usize>,
    pub standbys: usize,
    pub frame: Tick,
    pub origin: u64,
    /// How long before the start of the run position zero was sampled.
    pub behind: Tick,
    pub buffer_packets: usize,
    /// The stated sample rate over the true one. It is infinite if none is stated.
    pub rate_factor: f64,
    pub close: bool,
    /// If it is given, gateways read descriptors.
    pub is_layout_stated: Option<bool>,
    pub has_handovers: bool,
}

/// All that a gateway's process can touch, apart from its own slice.
pub struct Surroundings {
    pub setup: Setup,
    pub now: Tick,
    pub dice: ChaCha8Rng,
    pub oracle: Oracle,
    /// The leader's clock, and when it began to lead.
    pub controller: Option<(ArrayClock, Tick)>,
    pub ingested: Tick,
    /// The cluster stores nothing until then.
    pub full_until: Tick,
    /// The longest that one leg of a call to the controller takes.
    pub call_delay: Tick,
    pub store_delay: Tick,
    pub has_sent_stop: bool,
}

#[derive(Clone, Copy, Default)]
pub struct Network {
    pub loss: f64,
    pub repeats: f64,
    pub jitter: Tick,
    pub link_delay: Tick,
}

pub struct World {
    pub around: Surroundings,
    pub digitisers: Vec<Digitiser>,
    pub slices: Vec<Slice>,
    pub processes: Vec<Process>,
    pub network: Network,
    /// Says which packets never reach the process with some id.
    pub drops: fn(usize, Samples) -> bool,
    /// Packets and the ids of their processes, by their time of arrival.
    flying: BTreeMap<Tick, Vec<(usize, Packet)>>,
    next_id: usize,
}

impl Setup {
    pub fn of(widths: &[usize]) -> Setup {
        Setup {
            seed: 0,
            layout: Layout::Plain,
            widths: widths.into(),
            standbys: 0,
            frame: HEAP,
            origin: 1 << 24,
            behind: 0,
            buffer_packets: 1_000_000,
            rate_factor: 1.0,
            close: false,
            is_layout_stated: None,
            has_handovers: true,
        }
    }
}

impl World {
    pub fn new(setup: Setup) -> World {
        let mut oracle = Oracle::default();
        oracle.lanes_per_antenna = setup.layout.lanes_per_antenna();
        oracle.is_outvoted = setup.rate_factor > 1.001;
        let slices = setup.widths.iter().map(|width| {
            oracle.antennas += width;
            Slice { antennas: oracle.antennas - width..oracle.antennas, ..Slice::default() }
        });
        let slices = slices.collect();
        oracle.clock = TrueClock::new(oracle.antennas / oracle.lanes_per_antenna);
        let mut world = World {
            slices,
            digitisers: vec![Digitiser::default(); oracle.antennas],
            around: Surroundings {
                now: 0,
                dice: ChaCha8Rng::seed_from_u64(!setup.seed),
                oracle,
                controller: None,
                ingested: 0,
                full_until: 0,
                call_delay: 0,
                store_delay: 0,
                has_sent_stop: false,
                setup,
            },
            processes: vec![],
            network: Network::default(),
            drops: |_, _| false,
            flying: BTreeMap::new(),
            next_id: 0,
        };
        world.elect_leader();
        for _ in 0..=world.around.setup.standbys {
            (0..world.slices.len()).for_each(|slice| world.start_gateway(slice));
        }
        world
    }

    pub fn elect_leader(&mut self) {
        let antennas = self.digitisers.len() / self.around.setup.layout.lanes_per_antenna();
        self.around.controller = Some((ArrayClock::new(antennas), self.around.now));
    }

    pub fn gateways_of(&self, slice: usize) -> usize {
        self.processes.iter().filter(|it| it.slice == slice).count()
    }

    pub fn start_gateway(&mut self, index: usize) {
        let (is_alone, has_neighbours) = (self.gateways_of(index) == 0, self.slices.len() > 1);
        let (slice, setup) = (&mut self.slices[index], &self.around.setup);
        if slice.has_ended {
            return;
        }
        let settings = Settings {
            tiling: setup.layout.tiling(&slice.antennas),
            alignment: setup.layout.alignment(),
            step: setup.layout.step(),
            stretch: position(STRETCH),
            frame: position(setup.frame),
            origin: setup.origin,
            sample_rate: setup.rate_factor.is_finite().then_some(position(SECOND) as f64 * setup.rate_factor),
            wait: time(WAIT),
            longest_gap: position(600 * SECOND),
            buffer_bytes: setup.buffer_packets * PACKET_BYTES,
            close: setup.close,
            array_antennas: self.digitisers.len() / setup.layout.lanes_per_antenna(),
            has_neighbours,
        };
        let first = if is_alone { slice.end } else { slice.reported.1 };
        let mut process = Process::new(
            self.next_id,
            (index, slice.antennas.start),
            Gateway::new(settings, position(first)),
        );
        process.gate = setup.is_layout_stated.map(Gate::new);
        if is_alone {
            process.open(slice, &mut self.around);
        }
        self.next_id += 1;
        self.processes.push(process);
    }

    pub fn kill(&mut self, index: usize) {
        self.processes.remove(index).kill(&mut self.around);
    }

    /// Has the process take the turn of its slice's active gateway, if that can be done now.
    pub fn move_slice(&mut self, index: usize) -> Option<()> {
        let slice = &mut self.slices[self.processes[index].slice];
        let holder = self.processes.iter().position(|it| slice.holder == Some(it.id))?;
        let [process, holder] = self.processes.get_disjoint_mut([index, holder]).ok()?;
        let are_awake = self.around.now >= process.paused_until.max(holder.paused_until);
        (are_awake && self.around.controller.is_some() && slice.successor.is_none() && !slice.has_ended)
            .then_some(())?;
        process.take_turn(holder, slice, &mut self.around)
    }

    pub fn silence(&mut self, antennas: impl IntoIterator<Item = usize>, ticks: Tick) {
        for antenna in antennas {
            self.digitisers[antenna].silent_until = self.around.now + 1 + ticks;
        }
    }

    /// All digitisers stand still, and then go on from their old timestamps.
    pub fn stall(&mut self, ticks: Tick) {
        self.silence(0..self.digitisers.len(), ticks);
        self.digitisers.iter_mut().for_each(|it| it.error -= ticks);
    }

    pub fn send_stop_heap(&mut self, antenna: usize) {
        self.around.has_sent_stop = true;
        self.transmit(self.around.now + 1, antenna, Packet::Stop { antenna });
    }

    pub fn describe(&mut self, antenna: usize, fit: bool) {
        self.transmit(self.around.now + 1, antenna, Packet::Descriptors { antenna, fit });
    }

    fn transmit(&mut self, earliest: Tick, antenna: usize, packet: Packet) {
        let earliest = earliest.max(self.digitisers[antenna].delayed_until);
        let (dice, network) = (&mut self.around.dice, self.network);
        for process in self.processes.iter().filter(|it| self.slices[it.slice].antennas.contains(&antenna)) {
            let is_dropped = matches!(packet, Packet::Samples(samples) if (self.drops)(process.id, samples));
            for _ in 0..=usize::from(dice.random_bool(network.repeats)) {
                if !dice.random_bool(network.loss) && !is_dropped {
                    let arrival = earliest + dice.random_range(0..=network.jitter);
                    self.flying.entry(arrival).or_default().push((process.id, packet));
                }
            }
        }
    }

    pub fn run(&mut self, ticks: Tick) -> &mut World {
        (0..ticks).for_each(|_| self.step());
        self
    }

    fn step(&mut self) {
        let now = self.around.now + 1;
        let truth = self.around.setup.behind + now;
        (self.around.now, self.around.oracle.truth) = (now, truth);
        self.around.ingested = self.slices.iter().map(|it| it.reported.1).min().unwrap();
        for antenna in 0..self.digitisers.len() {
            let digitiser = &mut self.digitisers[antenna];
            if now >= digitiser.silent_until
                && let Some(samples) = digitiser.emit(antenna, truth - 1)
            {
                self.transmit(now, antenna, Packet::Samples(samples));
            }
        }
        for (id, packet) in self.flying.remove(&now).unwrap_or_default() {
            if let Some(process) = self.processes.iter_mut().find(|it| it.id == id) {
                process.receive(packet, &self.around);
            }
        }
        for index in 0..self.processes.len() {
            let has_peers =
                self.processes.iter().filter(|it| it.slice == self.processes[index].slice).count() > 1;
            let process = &mut self.processes[index];
            if now >= process.paused_until {
                process.step(&mut self.slices[process.slice], has_peers, &mut self.around);
            }
            let (id, slice) = (process.id, process.slice);
            for message in std::mem::take(&mut process.outbox) {
                let peers = self.processes.iter_mut().filter(|it| it.slice == slice && it.id != id);
                for peer in peers.filter(|_| now >= self.slices[slice].cut_until) {
                    let arrival = now + self.around.dice.random_range(0..=self.network.link_delay);
                    peer.inbox.push((arrival, message.clone()));
                }
            }
        }
        self.processes.retain(|it| !it.has_exited);
    }

    /// Runs until all gateways have exited, or for so long at most.
    pub fn await_exits(&mut self, ticks: Tick) {
        let deadline = self.around.now + ticks;
        while !self.processes.is_empty() && self.around.now < deadline {
            self.step();
        }
    }

    /// Stops all gateways, and returns the oracle's findings.
    pub fn finish(mut self) -> Oracle {
        self.processes.iter_mut().for_each(|it| it.signal(self.around.now));
        self.await_exits(30 * SECOND);
        let mut oracle = self.around.oracle;
        oracle.demand("a stop ends", self.processes.is_empty(), self.processes.len());
        oracle.judge_conservation();
        oracle.judge_belief();
        oracle
    }
}
