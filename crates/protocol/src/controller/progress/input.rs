//! What any part of the controller may ask about how much input has been stored.

use retune_graph::Position;

use crate::controller::observed::Observed;
use crate::model::block::SourceId;
use crate::model::frames::{input_position, is_covered};
use crate::model::resolved_view::ResolvedRun;

impl<'a> Observed<'a> {
    /// Reports are forgotten with each leader, and a source that was refused beyond its input's end makes no more.
    /// But the committed mark still shows that every source got that far, or to the end.
    pub fn acknowledged(self, run: &ResolvedRun, source: SourceId) -> u64 {
        let entry = &self.view().sources[source];
        let reported = self.flow().acknowledged.get(&source).copied().unwrap_or(0);
        let passed = run.graph.input_before(entry.input, self.view().marks.ingested);
        entry.acknowledged.max(reported).max(passed.min(run.bounds.ends[entry.input]))
    }

    /// For each input, the tokens that all its sources have, given how many each source has.
    pub fn input_tokens(self, run: &ResolvedRun, of_source: impl Fn(SourceId) -> u64) -> Vec<u64> {
        let inputs = run.bounds.ends.iter().enumerate().map(|(input, &end)| {
            let sources = self.view().sources.iter().enumerate().filter(|(_, source)| source.input == input);
            let is_covered = is_covered(&run.graph, &self.view().sources, input);
            sources.map(|(id, _)| of_source(id)).min().filter(|_| is_covered).unwrap_or(0).min(end)
        });
        inputs.collect()
    }

    /// For each input, the tokens that this leader knows to be acknowledged. There may be more.
    pub fn acknowledged_inputs(self, run: &ResolvedRun) -> Vec<u64> {
        self.input_tokens(run, |source| self.acknowledged(run, source))
    }

    pub fn ingested(self, run: &ResolvedRun) -> Position {
        let (mut open, mut ended) = (None::<Position>, Position(0));
        for (input, tokens) in self.acknowledged_inputs(run).into_iter().enumerate() {
            let (position, end) = (input_position(&run.graph, input, tokens), run.bounds.ends[input]);
            match tokens >= end {
                true => ended = ended.max(position).max(Position(1)),
                false => open = Some(open.map_or(position, |open| open.min(position))),
            }
        }
        open.unwrap_or(ended)
    }

    /// The last frame of which any node says that it holds input.
    pub fn newest_frame(self, run: &ResolvedRun) -> u64 {
        let (marks, reports) = (&self.view().marks, self.membership.reports().values());
        let held = reports.filter(|report| report.run == Some(run.id)).map(|report| report.newest_frame);
        held.fold(marks.first_frame, u64::max).min(marks.limit.0 / run.graph.frame)
    }
}
