//! Finished values, found by name under any plan. It is only a cache: what is missing is computed again.

use std::collections::BTreeMap;

use retune_graph::{Name, Part, Position, StreamId};

use crate::Job;

/// Results of one stream that end together, or nearly, are few: one for each local shard and plan.
const NEIGHBOURS: usize = 64;

type Place = (StreamId, u64, u64);

#[derive(Default)]
pub(super) struct Results {
    /// By stream, end and a number of its own.
    by_name: BTreeMap<Place, Kept>,
    by_age: BTreeMap<(Position, u64), Place>,
    next: u64,
    pub bytes: usize,
}

struct Kept {
    part: Part,
    job: Job,
    end: Position,
    /// Elements that nobody has had yet.
    unserved: usize,
    /// To make it again takes every unit since the last snapshot.
    is_carry: bool,
}

impl Results {
    pub fn keep(&mut self, part: Part, job: Job, end: Position, is_carry: bool) {
        let Name { stream, tokens, .. } = &part.name;
        let mut alike = self.by_name.range((*stream, tokens.end, 0)..=(*stream, tokens.end, u64::MAX));
        if let Some((&(_, _, number), old)) = alike.find(|(_, old)| old.part.name == part.name) {
            self.remove((old.end, number));
        }
        self.next += 1;
        self.bytes += part.bytes.len();
        let place = (part.name.stream, part.name.tokens.end, self.next);
        self.by_age.insert((end, self.next), place);
        self.by_name.insert(place, Kept { unserved: part.name.elements(), part, job, end, is_carry });
    }

    pub fn serve(&mut self, name: &Name) -> Option<(&Part, Job)> {
        let near = self.by_name.range_mut((name.stream, name.tokens.end, 0)..).take(NEIGHBOURS);
        let kept = near.map(|(_, kept)| kept).find(|kept| kept.part.name.contains(name))?;
        kept.unserved = kept.unserved.saturating_sub(name.elements());
        Some((&kept.part, kept.job))
    }

    fn remove(&mut self, age: (Position, u64)) {
        let kept = self.by_age.remove(&age).and_then(|place| self.by_name.remove(&place));
        self.bytes -= kept.map_or(0, |kept| kept.part.bytes.len());
    }

    /// Drops what lies wholly before the first needed token of its stream, which peeking puts below the floor.
    pub fn drop_before(&mut self, first_needed: &[u64]) {
        for (stream, &first) in first_needed.iter().enumerate() {
            let old = (StreamId(stream), 0, 0)..=(StreamId(stream), first, u64::MAX);
            for ((_, _, number), kept) in self.by_name.extract_if(old, |_, _| true) {
                self.by_age.remove(&(kept.end, number));
                self.bytes -= kept.part.bytes.len();
            }
        }
    }

    /// What has been served goes first, the oldest first. Then the youngest, which will be wanted last.
    pub fn shrink(&mut self, most_bytes: usize) {
        while self.bytes > most_bytes {
            let served = self.by_age.iter().find(|(_, place)| self.by_name[place].unserved == 0);
            let youngest = || self.by_age.iter().rfind(|(_, place)| !self.by_name[place].is_carry);
            let Some((&age, _)) = served.or_else(youngest).or(self.by_age.first_key_value()) else { return };
            self.remove(age);
        }
    }
}
