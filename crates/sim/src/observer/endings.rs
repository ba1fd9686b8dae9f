//! Checks that no plain `stop` or `remove`, and no end of a stream, costs output whose input was acknowledged.

use retune_graph::{Graph, Position};
use retune_protocol::frames::input_position;
use retune_protocol::view::View;

use super::{Observer, Promise, Record, Removal, end_of};

impl Record {
    /// For each output of `graph`, the tokens that follow from what the sources have had acknowledged.
    pub fn finished(&self, graph: &Graph) -> Vec<u64> {
        let inputs = Vec::from_iter((0..graph.inputs.len()).map(|input| {
            let feeds = self.workload.feeds.iter().zip(&self.feeds).filter(|(plan, _)| plan.input == input);
            feeds.map(|(_, fed)| fed.acknowledged).min().expect("it has a source")
        }));
        // Input that nobody has fed finishes nothing, although it may stand for some positions.
        let fed = inputs.iter().enumerate().filter(|&(_, &tokens)| tokens > 0);
        let reached = fed.map(|(input, &tokens)| input_position(graph, input, tokens)).max();
        let front = graph.front(reached.unwrap_or_default(), &inputs);
        (0..graph.outputs.len()).map(|output| graph.output_before(&front, output)).collect()
    }
}

impl Removal {
    /// Whether it may end these outputs at `at`.
    pub(super) fn allows(&self, graph: &Graph, outputs: &[usize], at: Position) -> bool {
        let is_kept = |&output: &usize| {
            let last = self.finished.get(output).and_then(|tokens| tokens.checked_sub(1));
            last.is_none_or(|last| graph.position_of(graph.outputs[output].stream, last) < at)
        };
        self.discard_unread || outputs.iter().all(is_kept)
    }
}

impl Observer {
    /// Call when a run has been stopped, and after each acknowledgement, which may come later still.
    pub(super) fn check_plain_stop(&mut self, run: usize) {
        let record = &self.runs[run];
        if !record.is_stopped || record.workload.plain_stop.is_none() {
            return;
        }
        let finished = record.finished(&record.graph);
        let mut readings = record.workload.readings.iter().zip(&record.readings);
        let unread =
            readings.find(|(plan, read)| !plan.is_best_effort && read.confirmed < finished[plan.output]);
        if let Some((plan, read)) = unread {
            let tokens = read.confirmed..finished[plan.output];
            let what = format!("a plain stop discarded tokens {tokens:?} of output {}", plan.output);
            self.violate(Promise::NothingDiscarded, what);
        }
    }

    pub fn ends_committed(&mut self, view: &View) {
        let Some(record) = view.run_id().map(|run| self.run(run)) else { return };
        let early = record.workload.feeds.iter().zip(&record.feeds).find_map(|(plan, fed)| {
            let end = view.sources.get(fed.id?)?.end?;
            (end < fed.acknowledged.min(end_of(&record.workload, plan.input)))
                .then_some((end, fed.acknowledged))
        });
        if let Some((end, acknowledged)) = early {
            let what = format!("a stream was ended after {end} tokens, but {acknowledged} were acknowledged");
            self.violate(Promise::NothingDiscarded, what);
        }
    }
}
