//! Finished values, found by name under any plan. It is only a cache: what is missing is computed again.
//!
//! A value without state costs one task to make again, but one with state costs every unit since the nearest
//! carry. So the newest carry of a chain, its *tip*, outlasts everything else. It stays a tip until the next unit has
//! been done, since that unit's task may be withdrawn or redefined after taking it. Older carry is
//! thinned out evenly, so that a lost value never costs the whole chain again.
//!
//! What output is about to need from state is kept apart, and goes last. See [`Pins`]. If even that does not fit, it is
//! copied to the disk (see [`super::spill`]), and then needs no pin.
//! What is *owed* to a reader that trails is copied there too (see [`super::trailing`]).

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Range, RangeInclusive};

use retune_graph::{Name, Numbered, Part, Position, StreamId};

use super::pins::{Pin, Pins};
use super::work::Chain;
use crate::model::resolved_view::ResolvedView;
use crate::{Footprint, Job, PackedValue};

/// Results of one stream that end together, or nearly, are few: one for each local shard and plan.
pub(super) const NEIGHBOURS: usize = 64;

/// A stream, an end and a number of its own.
pub(super) type Place = (StreamId, u64, u64);

/// The places at which a value that contains `name` may lie.
pub(super) fn places_for(name: &Name) -> RangeInclusive<Place> {
    (name.stream, name.tokens.end, 0)..=(name.stream, u64::MAX, u64::MAX)
}

#[derive(Default)]
pub(super) struct Results {
    footprint: Footprint,
    by_name: BTreeMap<Place, Kept>,
    /// Those that are not pinned: for each worth, in the order in which they go.
    by_use: [BTreeMap<(u32, u64), Place>; 4],
    /// The carry, by the chain and the unit that gave it out.
    by_chain: BTreeSet<(Chain, u64, Place)>,
    bytes_by_worth: [usize; 4],
    clock: u64,
    pins: Pins,
    by_pin: BTreeSet<(Pin, Place)>,
    /// Of what is pinned: outputs, and carry.
    pinned_bytes: [usize; 2],
    /// What only a replay could make again, and has no copy on the disk. The pinned come first, in the order in which they go.
    unspilled: BTreeSet<(bool, Option<Pin>, Place)>,
    /// Those that are owed, the oldest first.
    owed: BTreeMap<u64, Place>,
}

/// What a result is to the task that made it.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Role {
    Stateless,
    /// It was made by a task with state, which ended there.
    FromState(Position),
    Carry,
}

/// How much the results may take. Each limit is in bytes.
pub(super) struct Limits {
    /// For those that are not pinned.
    pub unpinned: usize,
    /// Pinned outputs may take this much on top of that, and pinned carry what it needs.
    pub pinned_outputs: usize,
    /// For all together.
    pub total: usize,
    /// So much of what is pinned stays even beyond the total, and carry comes first.
    pub least_pinned: usize,
    /// What is on its way to the disk takes this much of that from the outputs.
    pub spilling: usize,
}

#[derive(Clone, Copy, PartialEq)]
enum Worth {
    /// Everyone who is known to want it has had it.
    Served,
    Unserved,
    /// Older carry, from which a chain can start again.
    Restart,
    Tip,
}

struct Kept {
    part: Part,
    job: Job,
    role: Role,
    pin: Option<Pin>,
    /// Elements that nobody has had yet.
    unserved: usize,
    /// Elements that subscriptions have yet to get, summed over all of them.
    owed: usize,
    worth: Worth,
    used: u64,
    is_spilled: bool,
}

impl Kept {
    /// So many elements are no longer owed.
    fn settle(&mut self, elements: usize) {
        self.owed = self.owed.saturating_sub(elements);
        if self.worth == Worth::Unserved && self.unserved == 0 && self.owed == 0 {
            self.worth = Worth::Served;
        }
    }

    /// Of restarts every second goes first, then every second of the rest, and so on.
    fn rank(&self) -> (u32, u64) {
        let level = (self.job.task.unit + 1).trailing_zeros();
        (if self.worth == Worth::Restart { level } else { 0 }, self.used)
    }
}

impl Results {
    pub fn new(footprint: Footprint) -> Results {
        Results { footprint, ..Results::default() }
    }

    pub fn bytes(&self) -> usize {
        self.unpinned_bytes() + self.pinned_bytes()
    }

    fn unpinned_bytes(&self) -> usize {
        self.bytes_by_worth.iter().sum()
    }

    pub fn pinned_bytes(&self) -> usize {
        self.pinned_bytes.iter().sum()
    }

    pub fn pinned_carry_bytes(&self) -> usize {
        self.pinned_bytes[1]
    }

    /// The foremost unit of the chain that has been done here.
    pub fn foremost_unit(&self, chain: Chain) -> Option<u64> {
        self.pins.foremost_unit(chain)
    }

    /// Of the tips that are not pinned.
    pub fn tip_bytes(&self) -> usize {
        self.bytes_by_worth[Worth::Tip as usize]
    }

    /// Call with each new view. `are_names_new` if the graph or its ends may have changed.
    pub fn follow(&mut self, resolved: &ResolvedView, are_names_new: bool) {
        let were_needed = self.pins.first_needed().clone();
        let is_carry_new = self.pins.follow(resolved, are_names_new);
        let pinned = |first: Pin, last: Pin| {
            let places = (first, (StreamId(0), 0, 0))..=(last, (StreamId(usize::MAX), 0, 0));
            self.by_pin.range(places).map(|&(_, place)| place)
        };
        let (start, delivered) = (Position(0), self.pins.delivered());
        let mut stale: Vec<Place> = pinned(Pin::Served(start), Pin::Served(delivered)).collect();
        stale.extend(pinned(Pin::Unserved(Reverse(delivered)), Pin::Unserved(Reverse(start))));
        for (stream, &old) in were_needed.iter().enumerate() {
            let Some(&new) = self.pins.first_needed().get(stream) else { continue };
            let places = (StreamId(stream), old.min(new) + 1, 0)..(StreamId(stream), new + 1, 0);
            let passed = self.by_name.range(places).filter(|(_, it)| matches!(it.pin, Some(Pin::Passed(_))));
            stale.extend(passed.map(|(&place, _)| place));
        }
        if is_carry_new {
            // A tip may have come to lie at a cut, and so be worth spilling.
            let is_changed = |it: &Kept| it.pin != self.pin(it) || it.pin == Some(Pin::Tip);
            let changed = self.by_name.iter().filter(|(_, it)| it.role == Role::Carry && is_changed(it));
            stale.extend(changed.map(|(&place, _)| place));
        }
        for place in stale {
            let kept = self.remove(place);
            self.insert(place, kept);
        }
    }

    /// Puts the carry of each unchanged job under the name that the job has now, so that its chain goes on.
    pub fn rename_unchanged(&mut self, resolved: &ResolvedView) {
        let names =
            self.by_chain.iter().map(|&(.., place)| (place, resolved.canonical(self.by_name[&place].job)));
        let renamed = Vec::from_iter(names.filter(|(place, job)| self.by_name[place].job != *job));
        renamed.iter().for_each(|&(_, job)| self.pins.note_carry(job));
        for (place, job) in renamed {
            let kept = self.remove(place);
            self.insert(place, Kept { job, ..kept });
        }
    }

    fn pin(&self, kept: &Kept) -> Option<Pin> {
        match kept.role {
            Role::Stateless => None,
            Role::FromState(_) if kept.is_spilled => None,
            Role::FromState(end) => self.pins.of_output(&kept.part.name, end, kept.worth == Worth::Served),
            Role::Carry => self
                .pins
                .of_carry(&kept.part.name, kept.job)
                .filter(|&pin| pin == Pin::Tip || !kept.is_spilled),
        }
    }

    pub fn keep(&mut self, part: Part, job: Job, role: Role) {
        self.keep_owed(part, job, role, 0);
    }

    pub fn keep_owed(&mut self, part: Part, job: Job, role: Role, owed: usize) {
        let is_carry = role == Role::Carry;
        let (stream, end) = (part.name.stream, part.name.tokens.end);
        let mut alike = self.by_name.range((stream, end, 0)..=(stream, end, u64::MAX));
        // A unit's output may be exactly what it carries on. It must not go when that carry is superseded.
        let is_twin = |old: Role| {
            matches!((old, role), (Role::FromState(_), Role::Carry) | (Role::Carry, Role::FromState(_)))
        };
        if let Some((&place, _)) = alike.find(|(_, old)| old.part.name == part.name && !is_twin(old.role)) {
            self.remove(place);
        }
        if is_carry {
            self.pins.note_carry(job);
            self.supersede_tips(stream, job);
        }
        let worth = if is_carry { Worth::Tip } else { Worth::Unserved };
        self.insert(
            (stream, end, self.clock),
            Kept {
                unserved: part.name.elements(),
                owed,
                part,
                job,
                role,
                pin: None,
                worth,
                used: 0,
                is_spilled: false,
            },
        );
    }

    /// Keeps carry that another node has made. It is no tip of a chain that runs here, and so is not pinned as one.
    pub fn keep_checkpoint(&mut self, part: Part, job: Job) {
        let (place, role, worth) =
            ((part.name.stream, part.name.tokens.end, self.clock), Role::Carry, Worth::Tip);
        self.index(
            place,
            Kept { part, job, role, worth, pin: None, unserved: 0, owed: 0, used: 0, is_spilled: false },
        );
    }

    pub fn drop_checkpoint(&mut self, name: &Name) {
        let (stream, end) = (name.stream, name.tokens.end);
        let is_copy = |it: &Kept| it.part.name == *name && it.worth == Worth::Tip && it.pin.is_none();
        let mut alike = self.by_name.range((stream, end, 0)..=(stream, end, u64::MAX));
        if let Some((&place, _)) = alike.find(|(_, it)| is_copy(it)) {
            self.remove(place);
        }
    }

    /// `job` has carried this stream one unit further.
    fn supersede_tips(&mut self, stream: StreamId, job: Job) {
        let Some(unit) = job.task.unit.checked_sub(1) else { return };
        let at = |end| (Chain::of(job), unit, (stream, end, end));
        let before = self.by_chain.range(at(0)..=at(u64::MAX)).map(|&(.., place)| place);
        let old: Vec<Place> = before.filter(|place| self.by_name[place].worth == Worth::Tip).collect();
        for place in old {
            let kept = self.remove(place);
            self.insert(place, Kept { worth: Worth::Restart, ..kept });
        }
    }

    /// A result that contains `name`. One that is exactly that comes first, since it need not be cut.
    fn find(&self, name: &Name) -> Option<Place> {
        let mut near = self.by_name.range(places_for(name)).take(NEIGHBOURS);
        let mut alike = near.clone().take_while(|(place, _)| place.1 == name.tokens.end);
        let exact = alike.find(|(_, kept)| kept.part.name == *name);
        exact.or_else(|| near.find(|(_, kept)| kept.part.name.contains(name))).map(|(&place, _)| place)
    }

    pub fn has(&self, name: &Name) -> bool {
        self.find(name).is_some()
    }

    /// Whether the value lies in the buffer of a result.
    pub fn shares(&self, value: &PackedValue) -> bool {
        let place = self.find(&value.name);
        place.is_some_and(|place| {
            self.by_name[&place].part.bytes.as_ptr_range().contains(&value.body.as_ptr())
        })
    }

    /// Those of these units of a chain of whose outgoing carry anything is here. A unit may come more than once.
    pub fn carriers(&self, chain: Chain, units: Range<u64>) -> impl DoubleEndedIterator<Item = u64> + '_ {
        let at = |unit| (chain, unit, (StreamId(0), 0, 0));
        self.by_chain.range(at(units.start)..at(units.end)).map(|&(_, unit, _)| unit)
    }

    pub fn serve(&mut self, name: &Name, is_for_subscriber: bool) -> Option<(&Part, Job)> {
        let place = self.find(name)?;
        let mut kept = self.remove(place);
        kept.unserved = kept.unserved.saturating_sub(name.elements());
        kept.settle(if is_for_subscriber { name.elements() } else { 0 });
        let kept = self.insert(place, kept);
        Some((&kept.part, kept.job))
    }

    /// Offers `write` the next result that is worth spilling and takes at most `most_bytes`. Returns whether it took one.
    pub fn spill_one(
        &mut self,
        most_bytes: impl Fn(Role) -> usize,
        write: impl FnOnce(&Part, Job) -> bool,
    ) -> bool {
        let next = self.unspilled.iter().take(NEIGHBOURS).map(|&(.., place)| (place, &self.by_name[&place]));
        let Some((place, kept)) = { next }
            .find(|(_, kept)| self.footprint.in_memory(kept.part.bytes.len()) <= most_bytes(kept.role))
        else {
            return false;
        };
        let is_taken = write(&kept.part, kept.job);
        if is_taken {
            let kept = self.remove(place);
            self.insert(place, Kept { is_spilled: true, ..kept });
        }
        is_taken
    }

    pub fn oldest_owed(&self) -> Option<(&Part, Job)> {
        let kept = &self.by_name[self.owed.values().next()?];
        Some((&kept.part, kept.job))
    }

    /// The oldest owed result need not stay in memory for those whom it is owed to.
    pub fn release_oldest_owed(&mut self) {
        let Some(&place) = self.owed.values().next() else { return };
        let mut kept = self.remove(place);
        kept.settle(kept.owed);
        self.index(place, kept);
    }

    /// Pins the result if there is a reason to.
    fn insert(&mut self, place: Place, kept: Kept) -> &Kept {
        self.index(place, Kept { pin: self.pin(&kept), ..kept })
    }

    fn index(&mut self, place: Place, kept: Kept) -> &Kept {
        self.clock += 1;
        let kept = Kept { used: self.clock, ..kept };
        match kept.pin {
            Some(pin) => drop(self.by_pin.insert((pin, place))),
            None => drop(self.by_use[kept.worth as usize].insert(kept.rank(), place)),
        }
        let is_dear = match kept.role {
            Role::Stateless => false,
            Role::FromState(_) => true,
            Role::Carry => self.pins.is_handed_over(&kept.part.name),
        };
        if is_dear && !kept.is_spilled {
            self.unspilled.insert((kept.pin.is_none(), kept.pin, place));
        }
        self.owed.extend((kept.owed > 0).then_some((place.2, place)));
        if matches!(kept.worth, Worth::Restart | Worth::Tip) {
            self.by_chain.insert((Chain::of(kept.job), kept.job.task.unit, place));
        }
        *self.account(&kept) += self.footprint.in_memory(kept.part.bytes.len());
        self.by_name.entry(place).or_insert(kept)
    }

    fn remove(&mut self, place: Place) -> Kept {
        let kept = self.by_name.remove(&place).expect("only results that exist are removed");
        match kept.pin {
            Some(pin) => drop(self.by_pin.remove(&(pin, place))),
            None => drop(self.by_use[kept.worth as usize].remove(&kept.rank())),
        }
        self.unspilled.remove(&(kept.pin.is_none(), kept.pin, place));
        self.owed.remove(&place.2);
        self.by_chain.remove(&(Chain::of(kept.job), kept.job.task.unit, place));
        *self.account(&kept) -= self.footprint.in_memory(kept.part.bytes.len());
        kept
    }

    /// The sum in which a result's bytes are counted.
    fn account(&mut self, kept: &Kept) -> &mut usize {
        match kept.pin {
            Some(_) => &mut self.pinned_bytes[usize::from(kept.role == Role::Carry)],
            None => &mut self.bytes_by_worth[kept.worth as usize],
        }
    }

    /// Drops what lies wholly before the first needed token of its stream, which peeking puts below the floor.
    pub fn drop_before(&mut self, first_needed: &Numbered<u64>) {
        for old in super::pins::unneeded(first_needed) {
            while let Some((&place, _)) = self.by_name.range(old.clone()).next() {
                self.remove(place);
            }
        }
    }

    /// Pinned results never push out a tip that is not pinned, since a replay that lost each of its tips would never end.
    /// Returns whether any result has lost its pin.
    pub fn shrink(&mut self, limits: &Limits) -> bool {
        let pinned = self.by_pin.len();
        self.shrink_unpinned(limits.unpinned.min(limits.total));
        // What is kept only for readers that trail takes nothing from the other results.
        while self.pinned_bytes[0] > limits.pinned_outputs
            && let Some(&(Pin::Passed(_), place)) = self.by_pin.first()
        {
            self.remove(place);
        }
        // If the carry cannot all stay even alone, no output and no tip should go for the sake of the rest.
        while self.pinned_carry_bytes() > limits.total.max(limits.least_pinned)
            && let Some(place) = self.largest_handover()
        {
            self.remove(place);
        }
        let [_, carry] = self.pinned_bytes;
        while self.bytes() > limits.total.min(limits.unpinned + limits.pinned_outputs + carry)
            && let Some(place) = self.least_needed(limits.least_pinned.saturating_sub(limits.spilling))
        {
            self.evict(place);
        }
        if self.bytes() > limits.total && carry > limits.least_pinned {
            self.unpin_carry(limits.least_pinned);
            self.shrink_unpinned(limits.total);
        }
        self.by_pin.len() < pinned
    }

    fn largest_handover(&self) -> Option<Place> {
        let pinned = self.by_pin.iter().filter(|&&(pin, _)| pin == Pin::Handover);
        pinned.map(|&(_, place)| place).max_by_key(|place| self.by_name[place].part.bytes.len())
    }

    /// What goes next to make room for pinned results, unless only tips, pinned carry and `least_pinned` bytes are left.
    fn least_needed(&self, least_pinned: usize) -> Option<Place> {
        let first = |worth: Worth| self.by_use[worth as usize].values().next().copied();
        let output = self.by_pin.first().filter(|&&(pin, _)| pin < Pin::Handover).map(|&(_, place)| place);
        let output = output.filter(|_| self.pinned_bytes() > least_pinned);
        [Worth::Served, Worth::Unserved, Worth::Restart].into_iter().find_map(first).or(output)
    }

    /// A chain can start again only from a whole carry, so the parts of an older one go together.
    fn evict(&mut self, place: Place) {
        let Kept { job, worth, .. } = self.remove(place);
        if worth == Worth::Restart {
            let at = |unit| (Chain::of(job), unit, (StreamId(0), 0, 0));
            let rest =
                self.by_chain.range(at(job.task.unit)..at(job.task.unit + 1)).map(|&(.., place)| place);
            let is_loose =
                |place: &Place| self.by_name[place].pin.is_none() && self.by_name[place].worth == worth;
            for place in rest.filter(is_loose).collect::<Vec<_>>() {
                self.remove(place);
            }
        }
    }

    /// Leaves all but `most_bytes` of the pinned carry to compete with other results. Tips and small parts stay pinned.
    fn unpin_carry(&mut self, most_bytes: usize) {
        let mut pinned = Vec::from_iter(self.by_pin.iter().copied());
        pinned.sort_by_key(|(pin, place)| (*pin, Reverse(self.by_name[place].part.bytes.len())));
        for (_, place) in pinned {
            if self.pinned_bytes() <= most_bytes {
                break;
            }
            let kept = self.remove(place);
            self.index(place, Kept { pin: None, ..kept });
        }
    }

    /// The less valuable go first, but keep a share: a second reader is often just behind the first.
    fn shrink_unpinned(&mut self, most_bytes: usize) {
        let mut are_tips_sifted = false;
        while self.unpinned_bytes() > most_bytes {
            let [served, unserved, restarts, _] = self.bytes_by_worth;
            let excess = [(served, Worth::Served), (restarts, Worth::Restart), (unserved, Worth::Unserved)]
                .into_iter()
                .find(|&(bytes, _)| bytes > most_bytes / 5);
            let worth = excess.map_or(Worth::Tip, |(_, worth)| worth);
            if worth == Worth::Tip && !std::mem::replace(&mut are_tips_sifted, true) {
                self.drop_bulky_tips(most_bytes);
                continue;
            }
            let (_, &place) = self.by_use[worth as usize].first_key_value().expect("it has bytes");
            self.evict(place);
        }
    }

    /// Drops the tips that could not stay anyway, and then large ones that the next task has taken, until the rest fit.
    ///
    /// In the order of age they would first push out the small tip of a chain that feeds theirs. That chain would then
    /// start again for every unit of theirs.
    fn drop_bulky_tips(&mut self, most_bytes: usize) {
        let mut by_job: BTreeMap<Job, Vec<Place>> = BTreeMap::new();
        for &place in self.by_use[Worth::Tip as usize].values() {
            by_job.entry(self.by_name[&place].job).or_default().push(place);
        }
        let mut bulky = Vec::new();
        for places in by_job.into_values() {
            let parts = || places.iter().map(|place| &self.by_name[place]);
            let bytes: usize = parts().map(|kept| self.footprint.in_memory(kept.part.bytes.len())).sum();
            if bytes > most_bytes || (bytes > most_bytes / 5 && parts().all(|kept| kept.unserved == 0)) {
                bulky.push((bytes, places));
            }
        }
        bulky.sort();
        while let Some((_, places)) = bulky.pop().filter(|_| self.unpinned_bytes() > most_bytes) {
            places.into_iter().for_each(|place| drop(self.remove(place)));
        }
    }
}

#[cfg(test)]
mod tests;
