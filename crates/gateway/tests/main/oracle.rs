//! An observer that knows the true time, and checks the gateway's invariants.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

use retune_gateway::{Cause, Salvaged};

use crate::digitiser::{STRETCH, Samples, Tick, WAIT};
use crate::evidence::Evidence;
use crate::true_clock::TrueClock;

/// An antenna and a position.
pub type Place = (usize, Tick);

/// How often each named thing happened.
pub type Tally = BTreeMap<String, u64>;

#[derive(Default)]
pub struct Oracle {
    pub antennas: usize,
    /// So many of those share one vote, which is wrong if any of their clocks is.
    pub lanes_per_antenna: usize,
    /// The position that the digitisers have really reached.
    pub truth: Tick,
    /// Whether the sample rate is false, or most clocks have been ahead at once.
    pub is_outvoted: bool,
    /// Whether clocks that lag may have helped to set the array's.
    pub is_misled: bool,
    /// Whether half of the clocks have been ahead at once. That is how the other half would look if it lagged.
    pub was_half_ahead: bool,
    /// A gateway knows the clock only to within two round trips: that of the votes, and its own.
    pub longest_round_trip: Tick,
    pub clock: TrueClock,
    pub stream: HashMap<Place, Samples>,
    pub salvage: HashMap<Samples, Cause>,
    pub heard: HashSet<Samples>,
    /// What each process has been given, by its id.
    pub evidence: BTreeMap<usize, Evidence>,
    /// What was in the memory of a gateway that was killed.
    pub crashed: HashSet<Samples>,
    /// What was heard by a gateway that has stood by or been supplied. It cannot compare that with what is stored.
    pub heard_beside_peer: HashSet<Samples>,
    /// The ticks from a stretch's end to its closing, for those with zeros and for whole ones.
    pub delays: [Vec<Tick>; 2],
    /// Each process that has heard an antenna announce another layout, with that antenna.
    pub contradicted: HashSet<(Option<usize>, usize)>,
    /// When such a process was first active and reached the nodes.
    pub refused_at: HashMap<usize, Tick>,
    pub broken: BTreeMap<&'static str, String>,
    pub tally: Tally,
    /// The least by which each packet was stamped ahead of its arrival. Under an unset clock that counts as 0.
    leads: HashMap<Samples, Tick>,
    overflowed: HashSet<Place>,
    /// The salvage that a dump would put into its holes.
    mergeable: HashSet<Samples>,
    /// When each antenna was last heard to be behind, and to be ahead.
    suspects: [HashMap<usize, Tick>; 2],
}

impl Oracle {
    pub fn count(&mut self, what: &str) {
        *self.tally.entry(what.into()).or_default() += 1;
    }

    pub fn demand(&mut self, invariant: &'static str, holds: bool, culprit: impl std::fmt::Debug) {
        if !holds {
            self.broken.entry(invariant).or_insert_with(|| format!("at {}: {culprit:?}", self.truth));
        }
    }

    /// `arrival` is the true position when the packet arrived.
    pub fn hear(&mut self, samples: Samples, arrival: Tick, is_clock_set: bool) {
        self.heard.insert(samples);
        let lead = samples.label + 1 - arrival;
        let least = self.leads.entry(samples).or_insert(lead);
        *least = (*least).min(if is_clock_set { lead } else { 0 });
        if lead > 0 || lead <= -WAIT {
            let suspects = &mut self.suspects[usize::from(lead > 0)];
            suspects.insert(samples.antenna / self.lanes_per_antenna, self.truth);
            let recent =
                suspects.values().filter(|then| self.truth - *then <= WAIT + self.longest_round_trip);
            let (twice, all) = (2 * recent.count(), self.antennas / self.lanes_per_antenna);
            let are_most = twice > all;
            self.was_half_ahead |= lead > 0 && twice >= all;
            self.is_outvoted |= lead > 0 && are_most;
            self.is_misled |= lead < 0 && (are_most || !is_clock_set);
        }
    }

    pub fn save(&mut self, salvaged: &Salvaged, samples: Samples) {
        let cause = salvaged.cause;
        self.salvage.insert(samples, cause);
        if !salvaged.is_doubted() {
            self.mergeable.insert(samples);
        }
        if cause == Cause::Overflowed {
            self.overflowed.insert((samples.antenna, samples.label));
        }
    }

    /// Salvaged samples have been believed after all. Those that were behind the clock are then merely late.
    pub fn acquit(&mut self, samples: Samples) {
        self.count("salvaged samples were acquitted");
        self.mergeable.insert(samples);
        if self.salvage[&samples] == Cause::Behind {
            self.salvage.insert(samples, Cause::Late);
        }
    }

    /// Judges zeros for the stretch at `place`. `timely` is what reached their gateway rightly stamped and in time.
    pub fn judge_zeros(&mut self, place @ (antenna, start): Place, timely: &HashSet<Place>) {
        if !self.is_outvoted {
            self.demand("no early zeros", self.truth >= start + STRETCH + WAIT, place);
            let mut places = (start..start + STRETCH).map(|it| (antenna, it));
            let is_owed = places.all(|it| timely.contains(&it) && !self.overflowed.contains(&it));
            // A gateway takes back what it holds of a sender that turns out to have another layout.
            let is_refused = self.contradicted.iter().any(|it| it.1 == antenna);
            self.demand("complete", !is_owed || self.is_misled || is_refused, place);
        }
    }

    pub fn judge_real(&mut self, place: Place, samples: Samples) {
        self.demand(
            "exact",
            (samples.antenna, samples.label) == place && self.heard.contains(&samples),
            samples,
        );
        let is_refused = self.refused_at.get(&samples.antenna).is_some_and(|it| samples.taken > *it);
        self.demand("nothing misread", !is_refused, samples);
        // Samples that were never heard have no lead, and have just been reported as inexact.
        if let Some(&lead) = self.leads.get(&samples) {
            let is_timely = lead <= WAIT + 2 * self.longest_round_trip;
            self.demand("nothing from the future", self.is_outvoted || is_timely, samples);
        }
    }

    /// What became of the packets that were heard.
    pub fn fates(&self) -> BTreeSet<String> {
        self.heard.iter().map(|it| self.fate(it)).collect()
    }

    pub fn fate(&self, samples: &Samples) -> String {
        match (self.stream.get(&(samples.antenna, samples.label)), self.salvage.get(samples)) {
            (Some(stored), _) if stored == samples => "Stream".into(),
            (_, Some(cause)) => format!("{cause:?}"),
            (Some(_), _) if self.heard_beside_peer.contains(samples) => "Covered".into(),
            _ if self.crashed.contains(samples) => "Crashed".into(),
            _ => "Lost".into(),
        }
    }

    /// The wrongly stamped packets that the stream has as real, or that would fill its holes in a dump.
    pub fn believed_wrongly(&self) -> Vec<Samples> {
        let merged = self
            .mergeable
            .iter()
            .filter(|it| it.label >= 0 && !self.stream.contains_key(&(it.antenna, it.label)));
        let mut wrong =
            Vec::from_iter(self.stream.values().chain(merged).filter(|it| it.label != it.taken).copied());
        wrong.sort_by_key(|it| (it.taken, it.antenna));
        wrong
    }

    /// To be called once no gateway is left.
    pub fn judge_belief(&mut self) {
        for samples in self.believed_wrongly() {
            match self.evidence.values().find_map(|it| it.excuse(samples)) {
                Some(excuse) => self.count(excuse),
                None => self.demand("nothing from the past", false, (samples, self.fate(&samples))),
            }
        }
    }

    /// To be called once no gateway is left.
    pub fn judge_conservation(&mut self) {
        let lost = self.heard.iter().filter(|it| self.fate(it) == "Lost").min_by_key(|it| it.taken).copied();
        self.demand("conserved", lost.is_none(), lost);
    }
}
