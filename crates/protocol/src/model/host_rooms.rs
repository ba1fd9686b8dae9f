//! How much some nodes can hold twice, given that the two copies of a block go to different hosts.

use std::collections::BTreeMap;

/// The room of each node, in any unit, grouped by host. Hosts, and the nodes of each, go from large to small.
pub(crate) struct HostRooms(Vec<Vec<f64>>);

fn sum(rooms: &[f64]) -> f64 {
    rooms.iter().sum()
}

impl HostRooms {
    /// Takes each node's host and room.
    pub fn new<'a>(nodes: impl Iterator<Item = (&'a str, f64)>) -> HostRooms {
        let mut hosts: BTreeMap<&str, Vec<f64>> = BTreeMap::new();
        nodes.for_each(|(host, room)| hosts.entry(host).or_default().push(room));
        hosts.values_mut().for_each(|rooms| rooms.sort_by(|a, b| b.total_cmp(a)));
        HostRooms::sorted(hosts.into_values().collect())
    }

    fn sorted(mut hosts: Vec<Vec<f64>>) -> HostRooms {
        hosts.retain(|rooms| !rooms.is_empty());
        hosts.sort_by(|a, b| sum(b).total_cmp(&sum(a)));
        HostRooms(hosts)
    }

    /// The least that `measure` gives, now or after the loss of any one node. Two nodes are always taken to remain.
    ///
    /// Having all nodes can be the worst case: a cluster that loses its small second host has more room.
    pub fn despite_a_loss(&self, measure: fn(&HostRooms) -> f64) -> f64 {
        let hosts = &self.0;
        // Beyond the two largest hosts, it matters only how much is lost.
        let other = (2..hosts.len()).max_by(|&a, &b| hosts[a][0].total_cmp(&hosts[b][0]));
        let can_lose = hosts.iter().map(Vec::len).sum::<usize>() > 2;
        let without = |host: usize| {
            let mut hosts = hosts.clone();
            hosts[host].remove(0);
            measure(&HostRooms::sorted(hosts))
        };
        (0..hosts.len().min(2)).chain(other).filter(|_| can_lose).map(without).fold(measure(self), f64::min)
    }

    /// A block needs two hosts, so ingress is stuck once all but one are full, however empty that one is. Returns the
    /// room of those, from large to small. On a single host, the same goes for its nodes.
    fn to_fill(&self) -> Vec<f64> {
        match &self.0[..] {
            [only] => only[1..].to_vec(),
            hosts => hosts.iter().skip(1).map(|rooms| sum(rooms)).collect(),
        }
    }

    /// How much must have been stored, counting every copy, before ingress can be stuck.
    pub fn outside_the_largest(&self) -> f64 {
        sum(&self.to_fill())
    }

    /// What fits twice if the copies are well placed.
    pub fn at_best(&self) -> f64 {
        self.outside_the_largest().min(self.0.iter().flatten().sum::<f64>() / 2.0)
    }

    /// What fits twice wherever the copies fall. No host needs more than one copy of a block.
    pub fn at_worst(&self) -> f64 {
        let rooms = self.to_fill();
        rooms.first().map_or(0.0, |second| second.max(sum(&rooms) / 2.0))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn equal_nodes(hosts: &str) -> HostRooms {
        HostRooms::new((0..hosts.len()).map(|node| (&hosts[node..=node], 1.0)))
    }

    #[test]
    fn one_copy_of_everything_must_fit_outside_the_largest_host() {
        for (hosts, best, worst) in
            [("aaaaaa", 3.0, 2.5), ("abcdef", 3.0, 2.5), ("aaaaaabc", 2.0, 1.0), ("a", 0.0, 0.0)]
        {
            assert_eq!(
                (equal_nodes(hosts).at_best(), equal_nodes(hosts).at_worst()),
                (best, worst),
                "{hosts}"
            );
        }
    }

    #[test]
    fn no_loss_of_a_node_is_worse_than_those_that_are_tried() {
        for seed in 0..2000 {
            let draw = |index: u64, below: u64| crate::rng::mix(seed << 8 | index) % below;
            let node = |index| {
                (["a", "b", "c", "d", "e"][draw(index, 5) as usize], (1 + draw(index + 20, 9)) as f64)
            };
            let nodes = Vec::from_iter((0..3 + draw(99, 6)).map(node));
            let without = |lost| {
                HostRooms::new(
                    nodes.iter().enumerate().filter(|(index, _)| *index != lost).map(|(_, it)| *it),
                )
            };
            let all = Vec::from_iter((0..=nodes.len()).map(without));
            for measure in [HostRooms::at_best, HostRooms::at_worst, HostRooms::outside_the_largest] {
                let least = all.iter().map(measure).fold(f64::INFINITY, f64::min);
                assert_eq!(all[nodes.len()].despite_a_loss(measure), least, "{nodes:?}");
            }
        }
    }
}
