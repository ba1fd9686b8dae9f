//! How late each source is: how long ago the frame set out up to which it has stored its blocks, when it reports that.

use std::collections::BTreeMap;
use std::time::Duration;

use retune_compiler::NodeId;

use crate::model::block::SourceId;

/// The latest source beside a node, against the median source of its input.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(in crate::controller) struct Trail {
    pub excess: Duration,
    pub usual: Duration,
}

/// The last two reports of each source. The lesser counts, since one lost packet says nothing of the next block.
#[derive(Default)]
pub(super) struct Lateness(BTreeMap<SourceId, [Duration; 2]>);

impl Lateness {
    pub fn record(&mut self, source: SourceId, lateness: Duration) {
        let reports = self.0.entry(source).or_default();
        *reports = [reports[1], lateness];
    }

    /// Takes the open sources of one input, each with the nodes beside it, and adds the nodes whose sources trail.
    pub fn add_trails(&self, sources: &[(SourceId, &[NodeId])], trails: &mut BTreeMap<NodeId, Trail>) {
        let of = |source| self.0.get(&source).map_or(Duration::ZERO, |&[first, second]| first.min(second));
        let mut sources = Vec::from_iter(sources.iter().map(|&(source, beside)| (of(source), beside)));
        let Some(middle) = sources.len().checked_sub(1).map(|last| last / 2) else { return };
        let (_, &mut (usual, _), later) = sources.select_nth_unstable(middle);
        for &(lateness, beside) in later.iter() {
            for &node in beside {
                let trail = trails.entry(node).or_default();
                *trail = Trail { excess: lateness - usual, usual }.max(*trail);
            }
        }
    }
}
