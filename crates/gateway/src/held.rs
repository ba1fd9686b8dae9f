//! Copies of the samples that wait for descriptors, and what a successor does with them after a kill.
//!
//! Their layout is still in doubt. So a successor keeps them out of its frames until it has heard their senders itself,
//! and those have passed its own probation. If a sender is refused, or is not heard again, they are salvaged as doubted.
//! So they are if it first describes itself only now, since it may have described another layout while nobody listened.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::probation::Probation;
use crate::ranges::{RangeSet, gaps};
use crate::window::Window;
use crate::{Piece, Settings, Summary, Supply};

/// How long a successor waits to hear the senders of inherited samples.
const SENDER_TIMEOUT: Duration = Duration::from_millis(2500);
/// An older log is doubted, since its senders may have been given another layout meanwhile.
const MAX_LOG_AGE: Duration = Duration::from_secs(10);

/// One entry of the log that a gateway leaves for its successor.
#[derive(Debug, Serialize, Deserialize)]
pub struct Held {
    /// The lanes whose samples in earlier entries have turned out to be misread.
    taken_back: BTreeSet<usize>,
    /// Who may have sent each lane's samples, and whether their descriptors are awaited.
    senders: BTreeMap<usize, BTreeMap<SocketAddr, bool>>,
    samples: Supply,
}

pub(crate) struct HeldLog {
    settings: Settings,
    /// The bytes that the log has, by lane.
    logged: BTreeMap<usize, RangeSet>,
    /// What the next entry must take back.
    taken_back: BTreeSet<usize>,
    inherited: BTreeMap<usize, Inherited>,
    due: Duration,
}

/// A predecessor's samples of one lane, which have yet to be judged.
#[derive(Default)]
struct Inherited {
    unheard: BTreeSet<SocketAddr>,
    /// The senders whose descriptors the predecessor still awaited, each with the end of its new probation.
    undescribed: BTreeMap<SocketAddr, Duration>,
    samples: Supply,
    first: Option<u64>,
}

impl HeldLog {
    pub fn new(settings: Settings) -> HeldLog {
        let (logged, taken_back, inherited) = Default::default();
        HeldLog { settings, logged, taken_back, inherited, due: Duration::ZERO }
    }

    /// The next entry. It has samples only while the gateway `is_waiting`.
    pub fn poll(
        &mut self,
        window: &Window,
        is_waiting: bool,
        senders_of: impl Fn(usize) -> BTreeMap<SocketAddr, bool>,
    ) -> Option<Held> {
        let open = self.settings.bytes_of(&(window.first_open()..window.placed()));
        let mut unlogged = Summary { acknowledged: 0, real: Vec::new(), holes: Vec::new() };
        for lane in (0..self.settings.lanes()).filter(|_| is_waiting) {
            let logged = self.logged.get(&lane).into_iter().flat_map(|it| it.within(open.clone()));
            unlogged.holes.extend(gaps(open.clone(), logged).map(|it| (lane, it)));
        }
        let (samples, mut senders) = (window.supply(&mut unlogged).unwrap_or_default(), BTreeMap::new());
        for span in samples.spans() {
            self.logged.entry(span.lane).or_default().insert(span.range());
            senders.entry(span.lane).or_insert_with(|| senders_of(span.lane));
        }
        let taken_back = std::mem::take(&mut self.taken_back);
        (!senders.is_empty() || !taken_back.is_empty()).then_some(Held { taken_back, senders, samples })
    }

    /// Whether the log has nothing from `position` on.
    pub fn ends_by(&self, position: u64) -> bool {
        let mut ends = self.logged.values().filter_map(|it| it.ranges().last());
        ends.all(|it| it.end <= position * self.settings.cell_bytes())
    }

    pub fn clear(&mut self) {
        self.logged.clear();
        self.taken_back.clear();
    }

    /// Goes on from the entries of a predecessor, who wrote the last one `age` ago.
    pub fn inherit(&mut self, now: Duration, entries: Vec<Held>, age: Duration, window: &mut Window) {
        let (lanes, cell_bytes) = (self.settings.lanes(), self.settings.cell_bytes());
        self.logged.clear();
        self.due = now + SENDER_TIMEOUT;
        let (mut inherited, mut taken_back) = (BTreeMap::<_, Inherited>::new(), self.taken_back.clone());
        for entry in entries.into_iter().rev() {
            for span in entry.samples.spans().filter(|it| it.lane < lanes && !taken_back.contains(&it.lane)) {
                self.logged.entry(span.lane).or_default().insert(span.range());
                let span = span.split_at(window.first_open() * cell_bytes).1;
                if !span.bytes.is_empty() && !window.holds(span) {
                    let (lane, position) = (inherited.entry(span.lane).or_default(), span.start / cell_bytes);
                    for (&sender, &is_awaited) in entry.senders.get(&span.lane).into_iter().flatten() {
                        // The newest entry comes first.
                        if lane.unheard.insert(sender) && is_awaited {
                            lane.undescribed.insert(sender, Duration::MAX);
                        }
                    }
                    lane.first = Some(lane.first.map_or(position, |it| it.min(position)));
                    lane.samples.push(span);
                }
            }
            taken_back.extend(entry.taken_back);
        }
        self.inherited.extend(inherited);
        if age > MAX_LOG_AGE {
            Vec::from_iter(self.logged.keys().copied()).into_iter().for_each(|it| self.take_back(it, window));
        }
    }

    /// Notes that a piece's sender is on probation, or has passed it.
    pub fn hear(&mut self, lane: usize, piece: &Piece, window: &mut Window) {
        let Some(inherited) = self.inherited.get_mut(&lane) else { return };
        inherited.unheard.remove(&piece.sender);
        match (inherited.undescribed.get_mut(&piece.sender), piece.descriptors_due) {
            (Some(end), Some(due)) => *end = due,
            (Some(end), None) if piece.arrival < *end => self.take_back(lane, window),
            _ => {}
        }
    }

    /// Places or salvages the inherited samples whose senders have been judged. `must_end` ends the wait for others.
    pub fn judge(&mut self, now: Duration, must_end: bool, probation: &Probation, window: &mut Window) {
        for lane in Vec::from_iter(self.inherited.keys().copied()) {
            if !self.inherited[&lane].unheard.is_empty() {
                if must_end || now >= self.due {
                    self.take_back(lane, window);
                }
            } else if probation.senders_of(lane).next().is_none()
                && let Some(inherited) = self.inherited.remove(&lane)
            {
                window.handle_supply(&inherited.samples, u64::MAX);
            }
        }
    }

    /// Salvages a lane's inherited samples as doubted, and takes all of its samples out of the log.
    pub fn take_back(&mut self, lane: usize, window: &mut Window) {
        self.inherited.remove(&lane).into_iter().for_each(|it| window.salvage_doubted(&it.samples));
        if self.logged.remove(&lane).is_some() {
            self.taken_back.insert(lane);
        }
    }

    pub fn salvage_all(&mut self, window: &mut Window) {
        std::mem::take(&mut self.inherited).values().for_each(|it| window.salvage_doubted(&it.samples));
    }

    /// The first position of the inherited samples that have yet to be judged.
    pub fn first(&self) -> Option<u64> {
        self.inherited.values().filter_map(|it| it.first).min()
    }
}
