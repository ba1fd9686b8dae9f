//! Decides which supplier sends each slice. It knows nothing of messages, views or clocks.
//!
//! Output waits for the last source, so a slice whose supplier stays late moves to an idle supplier, or trades places
//! with a narrower one. Only an *excess* over the median supplier's lateness counts, so an overload moves nothing.
//! A slice that nobody sends any more, that stores nothing, or whose move is stuck, is *rescued* by the supplier that it
//! burdens least.

use std::cmp::{Ordering, Reverse};
use std::collections::BTreeMap;
use std::time::Duration;

use super::care::{Care, Others};
use crate::Time;
use crate::estimate::{Average, SLACK};
use crate::machine::ms;
use crate::model::block::SourceId;
use crate::model::view::HostId;
use crate::wire::supply::{OrderId, REPORT_INTERVAL, Takeover};

/// A supplier that is silent for this long has gone.
pub const PATIENCE: Duration = REPORT_INTERVAL.saturating_mul(3);
/// One that makes up this much of a second in each second is recovering from a pause, or from its predecessor's backlog.
const RECOVERY_RATE: f64 = 0.25;
/// The time that a supplier has to take a slice up, and that a handover may stand still. It doubles with each rescue in a row, so that one ends however slow the cluster is.
pub(super) const MOVE_TIMEOUT: Duration = ms(5000);
const MAX_DOUBLINGS: u32 = 4;
/// A supplier with which a slice has stalled is the last choice, for so many times as long as the stall took.
const BARREN_STALLS: u32 = 16;
/// A host that was late, or failed to take a slice, takes no load from others for this long. Once relieved it looks calm.
const SHUNNING: Duration = MOVE_TIMEOUT.saturating_mul(2);
/// A supplier that trades keeps its backlog, which can make its next slice late too. So it sheds all its load unless
/// idle suppliers are scarce: there is only one, or less than one for so many suppliers.
const SUPPLIERS_PER_IDLE: usize = 8;
/// Once a supplier is late by so many times the tolerance, another may be given a third more than is known to be bearable.
const SEVERE: u32 = 4;
/// No slice moves to a host whose fitness is below this part of the median.
const MIN_FITNESS: f64 = 0.7;
/// In seconds, for the averages by which calm hosts are compared.
const MEMORY: f64 = 1.0;
/// Each move is a commit and a new view for everybody, so about one slice moves at a time for so many suppliers.
const SUPPLIERS_PER_MOVE: usize = 8;

pub type SupplierId = u64;

/// What the policy must know of the cluster.
pub trait Ground {
    /// The slices that have not ended.
    fn open_slices(&self) -> impl Iterator<Item = SourceId>;
    /// In any unit.
    fn width(&self, slice: SourceId) -> usize;
    /// Whether the source that must store the slice's next frame is heard, be it a supplier's or not.
    fn is_fed(&self, slice: SourceId) -> bool;
    /// Whether that source says that it has nothing to store.
    fn is_idle(&self, slice: SourceId) -> bool;
    /// Whether an earlier source of the slice has yet to finish.
    fn is_handing_over(&self, slice: SourceId) -> bool;
    /// How many of its tokens are, without a gap.
    fn acknowledged(&self, slice: SourceId) -> u64;
    /// The same for every slice, also for those that have ended, but no more than the input has.
    fn all_acknowledged(&self) -> impl Iterator<Item = u64>;
    /// Whether zeros stand in for its source.
    fn is_absent(&self, slice: SourceId) -> bool;
    /// Whether the last of its acknowledged tokens are such zeros.
    fn ends_in_zeros(&self, slice: SourceId) -> bool;
    /// For how long a slice may hold up the others before it is filled. `None` if only the operator has it filled.
    fn fill_after(&self) -> Option<Duration>;
    /// The tokens that a slice may store for now.
    fn limit(&self) -> u64;
    /// How long ago the other slices began the frame that follows those.
    fn lag(&self, slice: SourceId) -> Duration;
    fn reaches(&self, supplier: SupplierId, slice: SourceId) -> bool;
    /// How well the nodes there keep up, from 0 to 1. `None` if it has none.
    fn fitness(&self, host: HostId) -> Option<f64>;
}

/// One report of a supplier.
#[derive(Clone)]
pub struct Reading {
    pub host: HostId,
    pub is_ready: bool,
    pub claims: Vec<Claim>,
    /// See [`SupplierReport::awaited`](crate::wire::supply::SupplierReport::awaited).
    pub awaited: Vec<SourceId>,
}

/// A slice that a supplier sends, and the order on which it does.
#[derive(Clone, Copy)]
pub struct Claim {
    pub slice: SourceId,
    pub order: OrderId,
    /// `None` while it is being opened.
    pub lateness: Option<Duration>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Cause {
    /// It comes from this supplier, which is late or trades with one that is. All other causes make a rescue.
    Relief(SupplierId),
    /// It stores nothing with this supplier, which is heard all the same.
    Stalled(SupplierId),
    /// Its source is not heard.
    Silent,
    /// The last order for it came to nothing.
    Untaken,
    /// Its handover stands still.
    Stuck,
}

#[derive(Clone, Copy, Debug)]
pub struct Move {
    pub slice: SourceId,
    pub cause: Cause,
    pub to: SupplierId,
    ordered: Time,
    /// The rescues in a row that have led to it.
    rescues: u32,
    is_taken: bool,
}

struct Supplier {
    reading: Reading,
    heard: Time,
    /// When it last had a part in a move.
    moved: Time,
    spell: Option<Spell>,
    excess: Average,
    fitness: Average,
    /// Until when it is held against it that a slice has stalled there. Once that has left, its reports show nothing.
    barren_until: Option<Time>,
    /// When it was first heard, or last got samples that it had awaited.
    woke: Time,
}

/// Reports in a row that show a supplier late, and not recovering.
#[derive(Clone, Copy)]
struct Spell {
    /// When the first and the last came, and their excess.
    first: (Time, Duration),
    last: (Time, Duration),
    /// The sum of what lay beyond the tolerance, as in a CUSUM test: the later it is, the sooner it is relieved.
    beyond: Duration,
}

/// For the suppliers of one input.
#[derive(Default)]
pub struct Policy {
    suppliers: BTreeMap<SupplierId, Supplier>,
    slices: BTreeMap<SourceId, Care>,
    moving: BTreeMap<SourceId, Move>,
    /// The supplier that has last taken each slice up.
    taken: BTreeMap<SourceId, SupplierId>,
    shunned: BTreeMap<HostId, Time>,
    /// The median supplier's lateness and fitness.
    usual_lateness: Duration,
    usual_fitness: f64,
    /// How far the median slice has got, and when it last got further or had no room to.
    usual_progress: (u64, Time),
    /// When it last decided, and until when it rescues nothing.
    decided: Option<Time>,
    listening_until: Time,
    moves: u64,
}

impl Move {
    fn new(now: Time, slice: SourceId, cause: Cause, to: SupplierId) -> Move {
        Move { slice, cause, to, ordered: now, rescues: 0, is_taken: false }
    }

    pub fn from(&self) -> Option<SupplierId> {
        if let Cause::Relief(from) = self.cause { Some(from) } else { None }
    }

    pub fn order(&self) -> OrderId {
        OrderId(self.ordered.as_nanos() as u64)
    }

    pub fn takeover(&self) -> Takeover {
        if self.from().is_some() { Takeover::AtEdge } else { Takeover::AtOnce }
    }

    fn is_overdue(&self, now: Time) -> bool {
        !self.is_taken && now >= self.ordered + MOVE_TIMEOUT * (1 << self.rescues.min(MAX_DOUBLINGS))
    }
}

impl Supplier {
    /// That of its latest slice.
    fn lateness(&self) -> Option<Duration> {
        self.reading.claims.iter().filter_map(|it| it.lateness).max()
    }

    fn slices(&self) -> impl Iterator<Item = SourceId> {
        self.reading.claims.iter().map(|it| it.slice)
    }

    fn awaits(&self, slice: SourceId) -> bool {
        self.reading.awaited.binary_search(&slice).is_ok()
    }

    fn is_alive(&self, now: Time) -> bool {
        now < self.heard + PATIENCE
    }
}

impl Spell {
    /// The spell after one more report.
    fn after(before: Option<Spell>, now: Time, excess: Duration, tolerance: Duration) -> Option<Spell> {
        let (last, beyond) = ((now, excess), excess.checked_sub(tolerance)?);
        let lasts = |&Spell { first: (since, then), .. }: &Spell| {
            excess + now.saturating_sub(since).min(PATIENCE).mul_f64(RECOVERY_RATE) > then
        };
        let before = before.filter(lasts).unwrap_or(Spell { first: last, last, beyond: Duration::ZERO });
        Some(Spell { last, beyond: before.beyond + beyond, ..before })
    }

    /// It takes three reports, or two that show it falling further behind, so one pause proves nothing.
    fn is_proven(&self, tolerance: Duration) -> bool {
        let is_growing = self.last.0 > self.first.0 && self.last.1 >= self.first.1 + tolerance;
        (is_growing || self.last.0 >= self.first.0 + REPORT_INTERVAL * 3 / 2) && self.beyond >= 2 * tolerance
    }

    /// The part of its load that the supplier fails to carry.
    fn shortfall(&self) -> f64 {
        self.last.1.saturating_sub(self.first.1).div_duration_f64(self.last.0 - self.first.0)
    }
}

impl Policy {
    pub fn hear(&mut self, now: Time, id: SupplierId, reading: Reading) {
        for claim in &reading.claims {
            match self.moving.get_mut(&claim.slice) {
                Some(it) => {
                    it.is_taken |= (it.to, it.order()) == (id, claim.order) && claim.lateness.is_some();
                    self.taken.extend(it.is_taken.then_some((it.slice, id)));
                }
                // A slice's first source does not report until it has learnt its number.
                None if claim.order == OrderId::FIRST && claim.lateness.is_none() => {
                    self.slices.entry(claim.slice).and_modify(|care| care.fed = now);
                }
                None => {}
            }
        }
        let (usual, tolerance) = (self.usual_lateness, self.tolerance());
        let supplier = self.suppliers.entry(id).or_insert_with(|| {
            let (spell, excess, fitness, barren_until) = Default::default();
            let reading = reading.clone();
            Supplier { reading, heard: now, moved: now, spell, excess, fitness, barren_until, woke: now }
        });
        // Both lists are sorted.
        if supplier.reading.awaited.iter().any(|slice| reading.awaited.binary_search(slice).is_err()) {
            (supplier.woke, supplier.barren_until) = (now, None);
        }
        (supplier.reading, supplier.heard) = (reading, now);
        let excess = supplier.lateness().unwrap_or_default().saturating_sub(usual);
        supplier.excess.record(excess.as_secs_f64(), REPORT_INTERVAL.as_secs_f64(), MEMORY);
        supplier.spell = Spell::after(supplier.spell, now, excess, tolerance);
    }

    /// It grows with the usual lateness, as does the spread between equal suppliers.
    fn tolerance(&self) -> Duration {
        SLACK.max(self.usual_lateness / 2)
    }

    pub fn forget(&mut self, id: SupplierId) {
        self.suppliers.remove(&id);
    }

    /// The moves that a supplier has yet to make.
    pub fn orders(&self, id: SupplierId) -> impl Iterator<Item = &Move> {
        self.moving.values().filter(move |it| it.to == id && !it.is_taken)
    }

    /// The slices that will be rescued, unless the nodes show that their sources still store blocks.
    pub fn doubted(&self, now: Time) -> impl Iterator<Item = SourceId> {
        let is_doubted = move |care: &Care| !care.is_heard && now < care.fed + PATIENCE;
        self.slices.iter().filter(move |(_, care)| is_doubted(care)).map(|(&slice, _)| slice)
    }

    /// How many have come about.
    pub fn moves(&self) -> u64 {
        self.moves
    }

    /// The slices of a supplier that is alive, and by how much it trails the median one.
    pub fn standing(&self, now: Time, id: SupplierId) -> Option<(Vec<SourceId>, Duration)> {
        let supplier = self.suppliers.get(&id).filter(|it| it.is_alive(now))?;
        Some((
            supplier.slices().collect(),
            supplier.lateness().unwrap_or_default().saturating_sub(self.usual_lateness),
        ))
    }

    /// Returns the new moves. Call it many times a second. At first and after a gap it takes no silence for a
    /// death for a while, since it has missed reports.
    pub fn decide(&mut self, now: Time, ground: &impl Ground) -> Vec<Move> {
        let elapsed = self.decided.replace(now).map_or(Duration::MAX, |then| now.saturating_sub(then));
        if elapsed > PATIENCE / 2 {
            self.listening_until = now + elapsed.clamp(PATIENCE, MOVE_TIMEOUT / 2);
        }
        self.measure(now, elapsed, ground);
        self.follow_moves(now, ground);
        let needy =
            Vec::from_iter(self.slices.keys().filter_map(|&it| Some((it, self.cause_for_rescue(now, it)?))));
        let mut moves =
            Vec::from_iter(needy.into_iter().filter_map(|(it, cause)| self.rescue(now, it, cause, ground)));
        let spells =
            self.suppliers.iter().filter_map(|(&id, it)| Some((id, it.spell.filter(|_| it.is_alive(now))?)));
        let mut late = Vec::from_iter(spells.filter(|(_, spell)| spell.is_proven(self.tolerance())));
        late.sort_by_key(|(_, spell)| Reverse(spell.last.1));
        for (id, spell) in late {
            self.shunned.insert(self.suppliers[&id].reading.host, now);
            let untaken = self.moving.values().filter(|it| !it.is_taken).count();
            if untaken <= self.suppliers.len() / SUPPLIERS_PER_MOVE && self.is_settled(now, id) {
                let relief = self.relief(now, id, spell, ground);
                relief.iter().for_each(|&it| self.begin(it));
                moves.extend(relief);
            }
        }
        moves
    }

    fn measure(&mut self, now: Time, elapsed: Duration, ground: &impl Ground) {
        let (is_first, elapsed) = (elapsed == Duration::MAX, elapsed.min(PATIENCE));
        for supplier in self.suppliers.values_mut() {
            supplier.barren_until.take_if(|until| now >= *until);
            if let Some(fitness) = ground.fitness(supplier.reading.host) {
                supplier.fitness.record(fitness, elapsed.as_secs_f64(), MEMORY);
            }
        }
        let alive = || self.suppliers.values().filter(|it| it.is_alive(now));
        self.usual_lateness = median(alive().filter_map(Supplier::lateness), Ord::cmp).unwrap_or_default();
        self.usual_fitness = median(alive().filter_map(|it| it.fitness.get()), f64::total_cmp).unwrap_or(1.0);
        let usual = median(ground.all_acknowledged(), |a, b| b.cmp(a)).unwrap_or(0);
        if usual != self.usual_progress.0 || usual >= ground.limit() {
            self.usual_progress = (usual, now);
        }
        let others = Others {
            usual,
            foremost: ground.all_acknowledged().max().unwrap_or(0),
            are_flowing: now < self.usual_progress.1 + PATIENCE,
        };
        let care = |slice| {
            let mut care = match self.slices.get(&slice) {
                Some(&care) => care,
                None => Care::new(now, slice, is_first, ground),
            };
            care.update((now, elapsed), slice, self.moving.contains_key(&slice), others, ground);
            (slice, care)
        };
        self.slices = ground.open_slices().map(care).collect();
        self.shunned.retain(|_, since| now < *since + SHUNNING);
    }

    fn follow_moves(&mut self, now: Time, ground: &impl Ground) {
        for it in std::mem::take(&mut self.moving).into_values() {
            let is_wanted = self.suppliers.get(&it.to).is_some_and(|to| to.is_alive(now));
            match self.slices.get_mut(&it.slice) {
                Some(care) if it.is_taken && !ground.is_handing_over(it.slice) => {
                    (care.fed, self.moves) = (now, self.moves + 1)
                }
                Some(_) if is_wanted => self.keep(now, it),
                _ => {}
            }
        }
    }

    fn begin(&mut self, new: Move) {
        self.keep(new.ordered, new);
    }

    fn keep(&mut self, now: Time, it: Move) {
        for id in it.from().into_iter().chain([it.to]) {
            self.suppliers.entry(id).and_modify(|party| (party.moved, party.spell) = (now, None));
        }
        self.moving.insert(it.slice, it);
    }

    fn cause_for_rescue(&self, now: Time, slice: SourceId) -> Option<Cause> {
        let care = self.slices[&slice];
        match self.moving.get(&slice) {
            _ if now < self.listening_until => None,
            Some(it) if it.is_overdue(now) => Some(Cause::Untaken),
            Some(it) if it.takeover() == Takeover::AtOnce => None,
            _ if now >= care.fed + PATIENCE => Some(Cause::Silent),
            None if care.stalled_for >= care.stall_timeout() => self.sender(now, slice).map(Cause::Stalled),
            _ => care.stuck_since.is_some_and(|it| now >= it + MOVE_TIMEOUT).then_some(Cause::Stuck),
        }
    }

    /// The supplier that has the slice open. `None` if a plain source has.
    fn sender(&self, now: Time, slice: SourceId) -> Option<SupplierId> {
        let is_open = |claim: &Claim| claim.slice == slice && claim.lateness.is_some();
        let senders =
            self.suppliers.iter().filter(|(_, it)| it.is_alive(now) && it.reading.claims.iter().any(is_open));
        senders.map(|(&id, _)| id).max_by_key(|id| self.taken.get(&slice) == Some(id))
    }

    /// A slice must be sent by somebody, so any host will do. The best has the least load for its fitness.
    fn rescue(&mut self, now: Time, slice: SourceId, cause: Cause, ground: &impl Ground) -> Option<Move> {
        let failed = self.moving.remove(&slice).filter(|it| it.takeover() == Takeover::AtOnce);
        if let Some(supplier) = failed.and_then(|it| self.suppliers.get(&it.to)) {
            self.shunned.insert(supplier.reading.host, now);
        }
        let able = self.suppliers.iter().filter(|&(&id, it)| it.is_alive(now) && ground.reaches(id, slice));
        let (care, is_absent) = (self.slices[&slice], ground.is_absent(slice));
        let is_awaited = || able.clone().any(|(_, it)| it.awaits(slice));
        let is_due = cause != Cause::Silent || care.is_due(now, is_absent, ground.fill_after(), is_awaited);
        // One that still awaits samples of the slice would only hold it up again, or end its fill for nothing.
        let is_worth_a_try = |id, it: &Supplier| match cause {
            Cause::Stalled(from) => id != from && !it.awaits(slice),
            _ => (is_due || it.woke > care.tried) && !(is_absent && it.awaits(slice)),
        };
        let burdens = able.filter(|&(&id, it)| is_worth_a_try(id, it)).map(|(&id, it)| {
            let others = self.slices_of(id).filter(|&it| it != slice);
            let load: usize = others.chain([slice]).map(|it| ground.width(it)).sum();
            // A host that was late may look calm only because it was relieved.
            let most = if self.shunned.contains_key(&it.reading.host) { MIN_FITNESS / 2.0 } else { 1.0 };
            let is_stalling =
                it.slices().any(|it| self.slices.get(&it).is_some_and(|care| care.stalled_for >= PATIENCE));
            (
                (failed.is_some_and(|it| it.to == id), it.awaits(slice), it.barren_until, is_stalling),
                load as f64 / self.fitness(it).clamp(f64::EPSILON, most),
                id,
            )
        });
        let (.., to) = burdens.min_by(|a, b| a.0.cmp(&b.0).then(a.1.total_cmp(&b.1)))?;
        self.slices.entry(slice).and_modify(|care| care.note_rescue(now, cause));
        if let Cause::Stalled(from) = cause {
            let until = now + care.stall_timeout() * BARREN_STALLS;
            self.suppliers.entry(from).and_modify(|it| it.barren_until = it.barren_until.max(Some(until)));
        }
        let rescue =
            Move { rescues: failed.map_or(0, |it| it.rescues + 1), ..Move::new(now, slice, cause, to) };
        self.begin(rescue);
        Some(rescue)
    }

    /// Those that it will have once all moves are over.
    fn slices_of(&self, id: SupplierId) -> impl Iterator<Item = SourceId> {
        let kept = self.suppliers[&id].slices().filter(|slice| !self.moving.contains_key(slice));
        kept.chain(self.moving.values().filter(move |it| it.to == id).map(|it| it.slice))
    }

    /// As a part of the median. A host without a node is just good enough, since all that it sends crosses the network twice.
    fn fitness(&self, supplier: &Supplier) -> f64 {
        supplier.fitness.get().map_or(MIN_FITNESS, |it| (it / self.usual_fitness.max(f64::EPSILON)).min(1.0))
    }

    fn is_weak(&self, supplier: &Supplier) -> bool {
        self.fitness(supplier) < MIN_FITNESS
            || supplier.barren_until.is_some()
            || self.shunned.contains_key(&supplier.reading.host)
    }

    /// Whether it is heard, and its reports show how it fares with the slices that it has now.
    fn is_settled(&self, now: Time, id: SupplierId) -> bool {
        let supplier = &self.suppliers[&id];
        let is_steady = |it: &Claim| {
            let is_whole = self.slices.get(&it.slice).is_some_and(|care| !care.is_handing_over);
            // Behind a slow link, a supplier goes on reporting a slice that another has long had.
            let taker =
                self.taken.get(&it.slice).filter(|&&by| by != id).and_then(|by| self.suppliers.get(by));
            let is_stale =
                taker.is_some_and(|by| by.is_alive(now) && by.slices().any(|slice| slice == it.slice));
            it.lateness.is_some() && is_whole && !is_stale && !self.moving.contains_key(&it.slice)
        };
        supplier.is_alive(now)
            && supplier.heard >= supplier.moved + PATIENCE
            && supplier.reading.claims.iter().all(is_steady)
    }

    /// The move, or the two moves of a trade, by which a late supplier is best relieved.
    fn relief(&self, now: Time, from: SupplierId, spell: Spell, ground: &impl Ground) -> Vec<Move> {
        let late = &self.suppliers[&from];
        let load = |it: &Supplier| it.slices().map(|slice| ground.width(slice)).sum::<usize>();
        let excess = |it: &Supplier| it.excess.get().unwrap_or(0.0) / self.tolerance().as_secs_f64();
        let is_punctual = |it: &Supplier| it.spell.is_none() && excess(it) < 0.5;
        let punctual = self.suppliers.iter().filter(|&(&id, it)| is_punctual(it) && self.is_settled(now, id));
        // As a rule nobody is given more than is known to be bearable, or than the late one has now. But weak hosts can
        // outnumber the idle ones, and a calm host carries several times what they do.
        let max_load = punctual.clone().map(|(_, it)| load(it)).fold(load(late), usize::max);
        let is_severe = spell.last.1 >= SEVERE * self.tolerance();
        let max_load =
            if is_severe { max_load.max((max_load * 4 / 3).min(2 * load(late))) } else { max_load };
        let fit = punctual.filter(|(_, it)| it.reading.is_ready && !self.is_weak(it));
        let idle = fit.clone().filter(|(_, it)| load(it) == 0).count();
        let is_scarce = idle <= 1 || idle * SUPPLIERS_PER_IDLE < self.suppliers.len();
        let enough = if is_scarce { spell.shortfall().min(1.0) } else { 1.0 };
        let mut options = Vec::new();
        for (&to, other) in fit {
            let in_return = other.slices().filter(|&it| late.reading.is_ready && ground.reaches(from, it));
            for back in in_return.map(Some).chain([None]) {
                for slice in late.slices().filter(|&slice| ground.reaches(to, slice)) {
                    let shed = ground.width(slice).saturating_sub(back.map_or(0, |it| ground.width(it)));
                    if shed > 0 && load(other) + shed <= max_load {
                        // It should shed enough and no more, since the weakest hosts need the idle suppliers.
                        let relief = shed as f64 / load(late) as f64;
                        let burden = (load(other) + shed) as f64 / load(late) as f64;
                        let merit = self.fitness(other) - excess(other) - relief - burden;
                        options.push((relief >= enough, merit, slice, to, back));
                    }
                }
            }
        }
        let best = options.into_iter().max_by(|a, b| a.0.cmp(&b.0).then(a.1.total_cmp(&b.1)));
        let Some((_, _, slice, to, back)) = best else {
            return Vec::new();
        };
        let back = back.map(|slice| Move::new(now, slice, Cause::Relief(to), from));
        [Move::new(now, slice, Cause::Relief(from), to)].into_iter().chain(back).collect()
    }
}

/// The first of the two in the middle, so that one of two suppliers can be late.
fn median<T: Copy>(values: impl Iterator<Item = T>, order: fn(&T, &T) -> Ordering) -> Option<T> {
    let mut values = Vec::from_iter(values);
    let middle = values.len().checked_sub(1)? / 2;
    Some(*values.select_nth_unstable_by(middle, order).1)
}
