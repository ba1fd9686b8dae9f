//! Machines whose links are the limit. Connections with something to send share each end's link equally.

use std::collections::{BTreeMap, VecDeque};

use retune_protocol::Link;

use crate::wires::Letter;

/// What one connection can carry, as a part of the usual link. It was so on the machines that we measured.
const ONE_CONNECTION: f64 = 0.5;

pub struct Links {
    /// For each process. One that has none is not limited at its own end.
    machines: Vec<Option<usize>>,
    /// Bytes a second, each way.
    rates: Vec<f64>,
    usual: f64,
    /// By sender, receiver, and the link as the receiver knows it. With the bytes that are yet to cross.
    queues: BTreeMap<(usize, usize, Link), VecDeque<(f64, Letter)>>,
}

impl Links {
    pub fn new(machines: Vec<Option<usize>>, rates: Vec<f64>, usual: f64) -> Links {
        Links { machines, rates, usual, queues: BTreeMap::new() }
    }

    pub fn send(&mut self, from: usize, to: usize, known_as: Link, letter: Letter) {
        self.queues.entry((from, to, known_as)).or_default().push_back((letter.body.len() as f64, letter));
    }

    /// Returns what has crossed in these seconds.
    pub fn step(&mut self, seconds: f64) -> Vec<(usize, Link, Letter)> {
        let mut left: Vec<[f64; 2]> = self.rates.iter().map(|rate| [rate * seconds; 2]).collect();
        let mut crossed = Vec::new();
        // What a connection could not use, because its other end was full, goes to the rest in a second round.
        for _ in 0..2 {
            let ends = |&(from, to, _): &(usize, usize, Link)| {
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
            self.queues.retain(|key, queue| {
                let shares = ends(key).map(|(machine, way)| offered[machine][way] / users[machine][way]);
                let share = shares.fold(self.usual * ONE_CONNECTION * seconds / 2.0, f64::min);
                let mut unspent = share.max(0.0);
                while let Some((bytes, letter)) = queue.pop_front_if(|(bytes, _)| *bytes <= unspent) {
                    unspent -= bytes;
                    crossed.push((key.1, key.2, letter));
                }
                queue.iter_mut().take(1).for_each(|(bytes, _)| *bytes -= std::mem::take(&mut unspent));
                ends(key).for_each(|(machine, way)| left[machine][way] -= share - unspent);
                !queue.is_empty()
            });
        }
        crossed
    }
}
