//! Makes sure that no reader has passed an end, before that end is committed.
//!
//! The end first enters the view as a *fence*, and a node that knows of it serves no reader beyond it. Once every live
//! node knows, the nodes are asked what they hold. All that was served without the fence came from that input.
//! A process that is cut off meanwhile cannot get other input without news of the fence: see `agent/endings.rs`.
//!
//! The sources whose samples would be read otherwise from there on are fenced in the same view, and cannot open again
//! until the check is over. So the nodes' answers also have all that those sources will ever store in ignorance of the end.

use std::collections::{BTreeMap, BTreeSet};

use retune_graph::{Graph, OutputEnd, Position};

use crate::controller::ingest::Ingest;
use crate::controller::ingest::endings::{end_of_finished, end_of_initial};
use crate::controller::observed::Observed;
use crate::model::block::SourceId;
use crate::model::view::Fence;
use crate::wire::request::RequestError;
use crate::{Time, ViewVersion};

/// For each position, the outputs that must have no token beyond it.
type Ends = BTreeMap<Position, Vec<usize>>;

fn deadlines(graph: &Graph, ends: &[OutputEnd]) -> Ends {
    let mut deadlines = Ends::new();
    ends.iter().for_each(|end| deadlines.entry(graph.deadline(end)).or_default().push(end.output));
    deadlines
}

/// The ends that are being checked. Each lapses after a tick in which nobody has asked about it.
#[derive(Default)]
pub struct EndChecks(BTreeMap<Ends, Check>);

struct Check {
    fence: Fence,
    sources: BTreeSet<SourceId>,
    /// The first view that has the fence.
    version: ViewVersion,
    began: Time,
    /// When every live node was seen to have that view.
    known_since: Option<Time>,
    is_wanted: bool,
}

pub enum Verdict {
    Undecided,
    /// No reader has passed the ends. That stays true only if the caller adds them to this very draft.
    Clear,
    /// The input has passed an end, so a reader may have too. Or the floor has, although no token lay between.
    Overtaken,
}

impl EndChecks {
    /// Call with every tick until there is a verdict, and then put [`EndChecks::fence`] in the draft, and fence the `sources`.
    pub fn check(
        &mut self,
        seen: Observed,
        ingest: &mut Ingest,
        ends: &[OutputEnd],
        sources: &BTreeSet<SourceId>,
    ) -> Result<Verdict, RequestError> {
        let ends = &deadlines(&seen.running().graph, ends);
        let begun = self.0.remove(ends).filter(|it| it.sources.is_superset(sources));
        let mut check = begun.unwrap_or_else(|| Check::new(seen, ends, sources.clone()));
        let verdict = check.judge(seen, ingest, ends)?;
        if matches!(verdict, Verdict::Undecided) {
            self.0.insert(ends.clone(), Check { is_wanted: true, ..check });
        }
        Ok(verdict)
    }

    /// Whether a source must wait before it opens.
    pub fn holds(&self, source: SourceId) -> bool {
        self.0.values().any(|check| check.sources.contains(&source))
    }

    pub fn drop_unwanted(&mut self) {
        self.0.retain(|_, check| std::mem::take(&mut check.is_wanted));
    }

    pub fn fence(&self) -> Fence {
        self.0.values().flat_map(|check| check.fence.counts()).collect()
    }
}

/// Where these outputs can end at the earliest, if the nodes have `stored` so many tokens of each input. A reader may
/// have had any token before that.
pub fn earliest_end(seen: Observed, outputs: &[usize], stored: &[u64]) -> Position {
    let served = end_of_finished(seen, outputs, stored).max(end_of_initial(seen, outputs, stored));
    served.max(seen.view().marks.floor)
}

impl Check {
    fn new(seen: Observed, ends: &Ends, sources: BTreeSet<SourceId>) -> Check {
        let graph = &seen.running().graph;
        let counts = ends.iter().flat_map(|(&at, outputs)| {
            let front = graph.front(at, &graph.open_ends());
            outputs.iter().map(move |&output| (output, graph.written(&front, graph.outputs[output].stream)))
        });
        Check {
            fence: counts.collect(),
            sources,
            version: seen.log.next(),
            began: seen.now,
            known_since: None,
            is_wanted: true,
        }
    }

    fn judge(&mut self, seen: Observed, ingest: &mut Ingest, ends: &Ends) -> Result<Verdict, RequestError> {
        let knows = |node| seen.report(node).is_some_and(|report| report.version >= self.version);
        if seen.view().roster.alive().all(knows) {
            self.known_since.get_or_insert(seen.now);
        }
        let Some(stored) = self.known_since.and_then(|since| ingest.stored_since(seen, since)) else {
            return ingest.check_poll_is_timely(seen, self.began).and(Ok(Verdict::Undecided));
        };
        let is_clear = ends.iter().all(|(&at, outputs)| earliest_end(seen, outputs, &stored) <= at);
        Ok(if is_clear { Verdict::Clear } else { Verdict::Overtaken })
    }
}
