//! The promises about input that has lost both its copies.
//!
//! No more is given up than is gone. A name still has one value, nothing that was made from zeros comes unmarked, and
//! no token is withheld without cause.

use std::ops::Range;

use retune_graph::{Name, Part, Position, StreamId};
use retune_protocol::block::Key;
use retune_protocol::view::{View, Waiver};
use retune_protocol::{Delivery, Touch};
use retune_reference::{Loss, LossyInterpreter};

use super::{Observer, Promise, Record};
use crate::world::Disk;

/// What became of lost input in some simulations.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct LossTally {
    /// The times that `status` told of missing input, and those when that was kept only for dumps.
    pub missing_in_status: u64,
    pub only_kept_in_status: u64,
    /// Commits that gave input up, those that had state begin again, and those while two plans were in force.
    pub given_up: u64,
    pub restarts: u64,
    pub in_switches: u64,
    /// Blocks that were given up although the controller had not heard of their acknowledgement.
    pub unreported_blocks: u64,
    /// Tokens that consumers took: withheld, and through state that had taken in zeros.
    pub withheld: u64,
    pub through_state: u64,
    /// Withheld tokens of which some consumer had had the real value.
    pub withheld_after_delivery: u64,
    /// Deliveries of real values that a loss has withheld since.
    pub delivered_in_time: u64,
    /// The times that `status` said that a successor is held up by its predecessor's unsure tokens.
    pub unsure_in_status: u64,
    /// Successors whose scans may have missed acknowledged tokens, and those tokens that nobody had used.
    pub overrulings: u64,
    pub reopened: u64,
    /// Losses with unsure tokens that a successor could not repeat.
    pub forgone: u64,
}

impl LossTally {
    pub(crate) fn add(&mut self, other: &LossTally) {
        self.missing_in_status += other.missing_in_status;
        self.only_kept_in_status += other.only_kept_in_status;
        self.given_up += other.given_up;
        self.restarts += other.restarts;
        self.in_switches += other.in_switches;
        self.unreported_blocks += other.unreported_blocks;
        self.withheld += other.withheld;
        self.through_state += other.through_state;
        self.withheld_after_delivery += other.withheld_after_delivery;
        self.delivered_in_time += other.delivered_in_time;
        self.unsure_in_status += other.unsure_in_status;
        self.overrulings += other.overrulings;
        self.reopened += other.reopened;
        self.forgone += other.forgone;
    }
}

impl Observer {
    /// Nothing may be given up of which a node in service has an acknowledged copy that it can read, or that is kept only for dumps.
    pub fn losses_committed(&mut self, view: &View, disks: &[Disk], tally: &mut LossTally) {
        let Some(record) = self.runs.iter_mut().find(|record| Some(record.id) == view.run_id()) else {
            return;
        };
        let mut needless = None;
        for loss in &view.losses.given_up[record.losses.len()..] {
            for (source, frames) in loss.blocks.stretches() {
                let (entry, feed) = (&view.sources[source], record.feed_of(view, source));
                let graph = &record.graph;
                let needed = graph.first_needed(&graph.front(loss.floor, &graph.open_ends()));
                let first =
                    graph.inputs.iter().map(|it| graph.position_of(it.stream, needed[it.stream.0])).min();
                if first.is_some_and(|first| frames.start < first.0 / graph.frame) {
                    needless = Some(format!(
                        "{frames:?} of source {feed} were given up, although no output needs them"
                    ));
                }
                for frame in frames {
                    let (start, end) = (record.frame_start(feed, frame), record.frame_start(feed, frame + 1));
                    let known =
                        entry.acknowledged.max(record.graph.input_before(entry.input, view.marks.ingested));
                    tally.unreported_blocks +=
                        u64::from(known <= start && start < record.feeds[feed].acknowledged);
                    let len = (end - start) as usize * record.token_bytes(feed);
                    let has_it = |&node: &usize| {
                        let (image, key) = (&disks[node].image, Key::Input { frame, source });
                        let mut labels = image
                            .blocks
                            .keys()
                            .filter(|it| (it.run, it.key, it.len) == (record.id, key, len));
                        view.roster.find(&format!("n{node}")).is_some_and(|id| view.roster.serves(id))
                            && disks[node].failing_reads.is_none()
                            && labels.any(|label| image.read(label).is_some())
                    };
                    let holder = (0..disks.len()).find(has_it).filter(|_| end <= known);
                    needless = needless.or(holder.map(|node| {
                        format!("frame {frame} of source {feed} was given up, although n{node} has it")
                    }));
                }
            }
            tally.forgone += u64::from(view.forgone_in(loss).next().is_some());
            tally.given_up += 1;
            tally.restarts += u64::from(loss.restart.is_some());
            tally.in_switches += u64::from(view.plans.log.len() > 1 || view.plans.proposed.is_some());
            record.losses.push(Loss { zeros: Vec::new(), restart: loss.restart, from: Position(u64::MAX) });
        }
        record.follow_losses(view);
        needless.into_iter().for_each(|what| self.violate(Promise::NothingDiscarded, what));
    }
}

impl Observer {
    /// A scan may miss acknowledged tokens only if a fault has taken both their holders.
    pub fn overrulings_committed(&mut self, view: &View, has_accepted_loss: bool, tally: &mut LossTally) {
        let Some(record) = self.runs.iter_mut().find(|record| Some(record.id) == view.run_id()) else {
            return;
        };
        let mut wrong = None;
        for (&source, &incarnation) in &view.ends.overruling {
            let (feed, adoptions) = (record.feed_of(view, source), &view.sources[source].adoptions);
            if record.feeds[feed].overruled_by.replace(incarnation) != Some(incarnation) {
                let (extent, acknowledged) = (adoptions.found_until(0), record.feeds[feed].acknowledged);
                let is_cut_off = view.ends.unsure.get(&source).is_some_and(|it| it.is_cut_off);
                wrong =
                    wrong.or((extent < acknowledged && !has_accepted_loss && !is_cut_off).then_some(source));
                record.lower_acknowledged(feed, extent);
                tally.overrulings += 1;
                tally.reopened += record.feeds[feed].reopen(adoptions);
            }
        }
        if let Some(source) = wrong {
            self.violate(Promise::TwoCopies, format!("source {source} has found less than was acknowledged"));
        }
    }

    /// Once the loss of a source's end has been accepted, no removal need wait for tokens that have left no trace.
    pub fn waivers_committed(&mut self, view: &View, disks: &[Disk]) {
        let Some(record) = self.runs.iter_mut().find(|record| Some(record.id) == view.run_id()) else {
            return;
        };
        let is_waived = |source: &usize| {
            !view.ends.passed_over.is_empty()
                || view.ends.unsure.get(source).is_some_and(|it| it.is_cut_off || it.waiver == Waiver::Given)
        };
        for source in (0..view.sources.len()).filter(is_waived) {
            let Some(feed) = record.feeds.iter().position(|fed| fed.id == Some(source)) else { continue };
            let is_up =
                |node| view.roster.find(&format!("n{node}")).is_some_and(|id| view.roster.is_alive(id));
            let labels =
                (0..disks.len()).filter(|&it| is_up(it)).flat_map(|it| disks[it].image.blocks.keys());
            let ends = labels.filter_map(|label| match label.key {
                Key::Input { frame, source: its } if (label.run, its) == (record.id, source) => {
                    Some(record.frame_start(feed, frame) + (label.len / record.token_bytes(feed)) as u64)
                }
                _ => None,
            });
            let entry = &view.sources[source];
            let known = entry.acknowledged.max(record.graph.input_before(entry.input, view.marks.ingested));
            let traced = ends.fold(known, u64::max);
            record.lower_acknowledged(feed, traced);
        }
    }
}

impl Record {
    fn feed_of(&self, view: &View, source: usize) -> usize {
        let entry = &view.sources[source];
        let feed =
            self.workload.feeds.iter().position(|it| (it.input, &it.range) == (entry.input, &entry.range));
        feed.expect("every source is a feed")
    }

    /// Forgone tokens may become fewer, and it is known only later how far state is withheld.
    fn follow_losses(&mut self, view: &View) {
        self.feeds.iter_mut().for_each(|fed| fed.lost.clear());
        for (index, loss) in view.losses.given_up.iter().enumerate() {
            let blocks = loss.blocks.stretches().map(|(source, frames)| {
                let feed = self.feed_of(view, source);
                (feed, self.frame_start(feed, frames.start)..self.frame_start(feed, frames.end))
            });
            let forgone = view.forgone_in(loss).flat_map(|it| {
                let feed = self.feed_of(view, it.source);
                it.tokens.iter().filter(|it| !it.is_empty()).map(move |tokens| (feed, tokens.clone()))
            });
            let lost = Vec::from_iter(blocks.chain(forgone));
            self.losses[index].zeros =
                lost.iter().map(|(feed, tokens)| self.name(*feed, tokens.clone())).collect();
            self.losses[index].from = view.withheld_until(&self.graph, loss).unwrap_or(Position(u64::MAX));
            lost.into_iter().for_each(|(feed, tokens)| self.feeds[feed].lost.push(tokens));
        }
    }

    fn lower_acknowledged(&mut self, feed: usize, tokens: u64) {
        if tokens < self.feeds[feed].acknowledged {
            self.feeds[feed].acknowledged = tokens;
            let left = self.finished(&self.graph);
            let removals = self.removing.iter_mut().map(|it| &mut it.finished);
            for finished in removals.chain(self.invited.as_mut().map(|it| &mut it.finished)) {
                finished.iter_mut().zip(&left).for_each(|(old, &left)| *old = left.min(*old));
            }
        }
    }

    /// The one value that each output's tokens may have, given the losses that were committed.
    pub(super) fn outputs_with_losses(&self) -> Vec<Vec<u8>> {
        let (graph, inputs) = (&self.graph, self.accepted());
        let lengths = graph
            .inputs
            .iter()
            .zip(&inputs)
            .map(|(input, it)| (it.len() / graph[input.stream].shape.bytes()) as u64);
        let mut interpreter =
            LossyInterpreter::new(graph, &self.tables, &self.losses, &Vec::from_iter(lengths));
        inputs.into_iter().enumerate().for_each(|(input, bytes)| interpreter.feed(input, bytes));
        interpreter.run().expect("random programs do not fail")
    }

    /// What is wrong with a delivery of a run that has lost input. `real` and `lossy` are the whole output, without the
    /// losses and with them.
    pub(super) fn misjudged(
        &self,
        name: &Name,
        delivery: &Delivery,
        [real, lossy]: [&Part; 2],
    ) -> Option<&'static str> {
        match delivery.touch {
            Some(Touch::Withheld) if delivery.bytes.iter().any(|&byte| byte != 0) => {
                Some("withheld, but not zeros")
            }
            Some(Touch::Withheld) => {
                let has_cause =
                    |token| self.losses.iter().any(|loss| self.may_withhold(loss, name.stream, token));
                (!name.tokens.clone().all(has_cause)).then_some("withheld with no cause")
            }
            None if real.extract(name).bytes != delivery.bytes => {
                Some("unmarked, but not from the real samples")
            }
            _ => (lossy.extract(name).bytes != delivery.bytes).then_some("a second value"),
        }
    }

    /// Whether a token lies among the inputs that were lost, or else before the state that came of them is known to be new.
    fn may_withhold(&self, loss: &Loss, stream: StreamId, token: u64) -> bool {
        let (graph, position) = (&self.graph, self.graph.position_of(stream, token));
        let first_needed = graph.first_needed(&graph.front(position, &graph.open_ends()));
        let is_after = |lost: &Name| graph.position_of(lost.stream, lost.tokens.start) <= position;
        match graph.is_sequential() {
            true => loss.restart.is_some_and(|at| at <= position) || loss.zeros.iter().any(is_after),
            false => {
                loss.zeros.iter().any(|lost| is_after(lost) && first_needed[lost.stream.0] < lost.tokens.end)
            }
        }
    }

    pub(super) fn count_touch(&self, output: usize, delivery: &Delivery, tally: &mut LossTally) {
        let reads =
            self.workload.readings.iter().zip(&self.readings).filter(|(plan, _)| plan.output == output);
        let mut real = reads.flat_map(|(_, read)| &read.deliveries).filter(|it| it.touch.is_none());
        match delivery.touch {
            Some(Touch::Withheld) => {
                tally.withheld += delivery.count;
                let was_delivered = real.any(|it| (it.first..it.first + it.count).contains(&delivery.first));
                tally.withheld_after_delivery += u64::from(was_delivered);
            }
            Some(Touch::ThroughState) => tally.through_state += delivery.count,
            None => {
                let (stream, last) = (self.graph.outputs[output].stream, delivery.first + delivery.count - 1);
                tally.delivered_in_time +=
                    u64::from(self.losses.iter().any(|it| self.may_withhold(it, stream, last)));
            }
        }
    }

    /// The stretches of `tokens` that have not been given up.
    pub(super) fn unlost(&self, feed: usize, tokens: Range<u64>) -> Vec<Range<u64>> {
        let kept = Vec::from_iter(tokens.filter(|&token| !self.feeds[feed].is_lost(token)));
        kept.chunk_by(|a, b| a + 1 == *b).map(|all| all[0]..all[all.len() - 1] + 1).collect()
    }
}
