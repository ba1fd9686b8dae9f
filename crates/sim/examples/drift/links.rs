//! Machines whose links are the limit. Connections with something to send share each end's link equally.

use std::collections::{BTreeMap, VecDeque};

use retune_protocol::Time;
use retune_protocol::limits::PROGRESS_INTERVAL;

use crate::wires::{End, Inbox, Letter};

/// What one connection can carry, as a part of the usual link. It was so on the machines that we measured.
const ONE_CONNECTION: f64 = 0.5;
/// What a message takes on the wire besides its body.
const HEAD_BYTES: f64 = 60.0;

pub struct Links {
    /// For each process. One that has none is not limited at its own end.
    machines: Vec<Option<usize>>,
    /// Bytes a second, each way: what each link can carry, and the limit that a fault puts on it.
    rates: Vec<(f64, f64)>,
    usual: f64,
    /// By sender and receiving end.
    queues: BTreeMap<(usize, End), Queue>,
}

#[derive(Default)]
struct Queue {
    letters: VecDeque<Letter>,
    /// The bytes of the first letter that have crossed, and when its receiver last had a sign of this queue.
    crossed: f64,
    signalled: Time,
}

impl Links {
    pub fn new(machines: Vec<Option<usize>>, rates: Vec<f64>, usual: f64) -> Links {
        let rates = rates.into_iter().map(|rate| (rate, f64::INFINITY)).collect();
        Links { machines, rates, usual, queues: BTreeMap::new() }
    }

    pub fn limit(&mut self, machine: usize, rate: f64) {
        self.rates[machine].1 = rate;
    }

    pub fn send(&mut self, from: usize, to: End, letter: Letter) {
        let new = || Queue { signalled: letter.arrives, ..Queue::default() };
        self.queues.entry((from, to)).or_insert_with(new).letters.push_back(letter);
    }

    pub fn drop_letters_to(&mut self, end: End) {
        self.queues.retain(|&(_, to), _| to != end);
    }

    /// Puts what crosses in these seconds into the inboxes.
    pub fn step(&mut self, now: Time, seconds: f64, inboxes: &mut [Inbox]) {
        let mut left = Vec::from_iter(self.rates.iter().map(|(rate, limit)| [rate.min(*limit) * seconds; 2]));
        // What a connection could not use, because its other end was full, goes to the rest in a second round.
        for _ in 0..2 {
            let ends = |&(from, (to, _)): &(usize, End)| {
                let crosses = self.machines[from] != self.machines[to];
                [from, to]
                    .into_iter()
                    .enumerate()
                    .filter(move |_| crosses)
                    .filter_map(|(way, end)| Some((self.machines[end]?, way)))
            };
            let mut users = vec![[0.0; 2]; left.len()];
            self.queues.keys().flat_map(ends).for_each(|(machine, way)| users[machine][way] += 1.0);
            let offered = left.clone();
            self.queues.retain(|key @ &(_, (to, link)), queue| {
                let shares = ends(key).map(|(machine, way)| offered[machine][way] / users[machine][way]);
                let share = shares.fold(self.usual * ONE_CONNECTION * seconds / 2.0, f64::min).max(0.0);
                let (inbox, len) = (&mut inboxes[to], |it: &Letter| it.body.len() as f64 + HEAD_BYTES);
                queue.crossed += share;
                while let Some(letter) = queue.letters.pop_front_if(|letter| len(letter) <= queue.crossed) {
                    (queue.crossed, queue.signalled) = (queue.crossed - len(&letter), now);
                    inbox.letters.entry(link).or_default().push_back(letter);
                }
                if now >= queue.signalled + PROGRESS_INTERVAL {
                    queue.signalled = now;
                    inbox.arriving.push(link);
                }
                let spent = if queue.letters.is_empty() { share - queue.crossed } else { share };
                *inbox.bytes.entry(link).or_default() += spent.round() as u64;
                ends(key).for_each(|(machine, way)| left[machine][way] -= spent);
                !queue.letters.is_empty()
            });
        }
    }
}
