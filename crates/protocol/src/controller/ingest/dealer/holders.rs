//! Chooses a frame's three runners from the nodes' claims to it.

use retune_compiler::NodeId;

use crate::Nodes;
use crate::model::view::{CANDIDATES, Roster};

/// One node's case for a deal.
#[derive(Clone, Copy)]
pub(super) struct Claimant {
    pub node: NodeId,
    /// It is not meant to get input.
    pub is_excluded: bool,
    /// It has its share of the backlog on its disk already.
    pub is_full: bool,
    /// See [`super::sparing`]. It is used only if all others are full.
    pub is_spared: bool,
    /// See [`super::weights::Weight`] for these.
    pub is_hopeless: bool,
    pub claim: f64,
    pub health: f64,
}

/// The worker, the second holder and the spare. `previous` is the worker of the frame before, if it can be the second.
pub(super) fn choose(mut line: Vec<Claimant>, previous: Option<NodeId>, roster: &Roster) -> Nodes {
    // The disks have room to do without a hopeless node, as they would if it were dead. So it gets only its trials.
    let strongest =
        line.iter().filter(|it| !it.is_excluded && !it.is_spared).map(|it| it.claim).fold(0.0, f64::max);
    let is_put_off = |it: &Claimant| it.is_full || it.is_spared || (it.is_hopeless && it.claim < strongest);
    let class = |it: &Claimant| (it.is_excluded, is_put_off(it));
    line.sort_by(|a, b| class(a).cmp(&class(b)).then(b.claim.total_cmp(&a.claim)));

    let second = previous.filter(|_| line.iter().filter(|it| !it.is_excluded).count() >= 2);
    let mut holders = Nodes::from_iter(second);
    while holders.len() < CANDIDATES {
        let host = |node: NodeId| &roster[node].profile.host;
        let mut rest = Vec::from_iter(line.iter().filter(|it| !holders.contains(&it.node)));
        // Nodes of one host fail together, which outweighs all else among those that may have input.
        prefer(&mut rest, |it| !it.is_excluded);
        prefer(&mut rest, |it| !it.is_excluded && holders.iter().all(|&node| host(node) != host(it.node)));
        let is_spare = holders.len() == 2;
        if is_spare {
            prefer(&mut rest, |it| !it.is_spared);
            // A spare needs no room to take a task over, so one that is full but far quicker can relieve slow holders.
            let best = rest.iter().map(|it| it.health).fold(0.0, f64::max);
            prefer(&mut rest, |it| it.health >= best / 2.0);
            prefer(&mut rest, |it| !it.is_full);
        }
        // The first in line will be busy with the very next frame, just when a spare could be of use.
        let Some(chosen) = rest.get(if is_spare { rest.len() / 2 } else { 0 }) else { break };
        holders.push(chosen.node);
    }
    if second.is_some() && holders.len() >= 2 {
        holders.swap(0, 1);
    }
    holders
}

/// Keeps only those that are better, if there are any.
fn prefer(line: &mut Vec<&Claimant>, is_better: impl Fn(&Claimant) -> bool) {
    if line.iter().any(|it| is_better(it)) {
        line.retain(|it| is_better(it));
    }
}
