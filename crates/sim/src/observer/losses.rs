//! The promises about input that has lost both its copies.
//!
//! No more is given up than is gone. A name still has one value, nothing that was made from zeros comes unmarked, and
//! no token is withheld without cause.

use std::ops::Range;

use retune_graph::{Name, Part, Position, StreamId};
use retune_protocol::block::Key;
use retune_protocol::view::{RunId, View, Waiver};
use retune_protocol::{Delivery, Heard, Touch, ViewVersion, Void};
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
    /// The times that `status` said that a successor waits, since its predecessor's end is unproven.
    pub unproven_in_status: u64,
    /// Successors that went on from such an end, and the tokens that this opened to other bytes although they had some.
    pub resumptions: u64,
    pub reopened: u64,
    /// Tokens that consumers had taken, and were then told are void.
    pub void: u64,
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
        self.unproven_in_status += other.unproven_in_status;
        self.resumptions += other.resumptions;
        self.reopened += other.reopened;
        self.void += other.void;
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
            let mut zeros = Vec::new();
            for (source, frames) in loss.blocks.stretches() {
                let (entry, plans) = (&view.sources[source], &record.workload.feeds);
                let feed = plans.iter().position(|it| (it.input, &it.range) == (entry.input, &entry.range));
                let feed = feed.expect("every source is a feed");
                let tokens = record.frame_start(feed, frames.start)..record.frame_start(feed, frames.end);
                let (graph, name) = (&record.graph, record.name(feed, tokens.clone()));
                let needed = graph.first_needed(&graph.front(loss.floor, &graph.open_ends()));
                let first =
                    graph.inputs.iter().map(|it| graph.position_of(it.stream, needed[it.stream.0])).min();
                if first.is_some_and(|first| frames.start < first.0 / graph.frame) {
                    needless = Some(format!(
                        "{frames:?} of source {feed} were given up, although no output needs them"
                    ));
                }
                zeros.push(name);
                record.feeds[feed].lost.push(tokens);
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
            let is_up =
                |node| view.roster.find(&format!("n{node}")).is_some_and(|id| view.roster.is_alive(id));
            let labels =
                (0..disks.len()).filter(|&it| is_up(it)).flat_map(|it| disks[it].image.blocks.keys());
            let frames = labels
                .filter_map(|it| if let Key::Input { frame, .. } = it.key { Some(frame + 1) } else { None });
            let traced = frames.fold(view.marks.ingested.0.div_ceil(record.graph.frame), u64::max);
            record.has_untraced_input |= (0..record.feeds.len())
                .any(|feed| record.feeds[feed].has_bytes_from(record.frame_start(feed, traced)));
            tally.given_up += 1;
            tally.restarts += u64::from(loss.restart.is_some());
            tally.in_switches += u64::from(view.plans.log.len() > 1 || view.plans.proposed.is_some());
            record.losses.push(Loss { zeros, restart: loss.restart, from: Position(u64::MAX) });
        }
        for (ours, theirs) in record.losses.iter_mut().zip(&view.losses.given_up) {
            ours.from = theirs.exposed_until.unwrap_or(ours.from);
        }
        needless.into_iter().for_each(|what| self.violate(Promise::NothingDiscarded, what));
    }
}

impl Observer {
    /// A resumption opens its source's later tokens to other bytes. Those that have some must have been lost by a fault.
    pub fn resumptions_committed(&mut self, view: &View, has_accepted_loss: bool, tally: &mut LossTally) {
        let Some(record) = self.runs.iter_mut().find(|record| Some(record.id) == view.run_id()) else {
            return;
        };
        let (known, mut wrong) = (record.resumed_in, None);
        for it in view.ends.resumptions.iter().filter(|new| new.version > known) {
            record.resumed_in = it.version;
            let entry = &view.sources[it.source];
            let feed = record
                .workload
                .feeds
                .iter()
                .position(|it| (it.input, &it.range) == (entry.input, &entry.range));
            record.lower_acknowledged(feed.expect("every source is a feed"), it.from);
            let reopened =
                record.feeds[feed.expect("every source is a feed")].reopen(it.from, &entry.adoptions);
            record.has_untraced_input |= reopened > 0;
            tally.resumptions += 1;
            tally.reopened += reopened;
            wrong = wrong
                .or((reopened > 0 && !has_accepted_loss && !it.follows_a_loss)
                    .then_some((it.source, it.from)));
        }
        if let Some((source, from)) = wrong {
            self.violate(Promise::TwoCopies, format!("source {source} may write again from token {from} on"));
        }
    }

    /// Once the loss of a source's end has been accepted, no removal need wait for tokens that have left no trace.
    pub fn waivers_committed(&mut self, view: &View, disks: &[Disk]) {
        let Some(record) = self.runs.iter_mut().find(|record| Some(record.id) == view.run_id()) else {
            return;
        };
        let is_waived = |source: &usize| {
            !view.ends.passed_over.is_empty()
                || view.ends.unproven.get(source).is_some_and(|end| end.waiver == Waiver::Given)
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

    /// Such a node may still compute from bytes that are being replaced. Nobody who knows better may take its results.
    pub fn has_missed_a_resumption(&self, run: RunId, view: ViewVersion) -> bool {
        self.run(run).resumed_in > view
    }

    /// A reader at `position` is told of resumptions or losses. That excuses other values only if input has left no trace.
    pub fn told_of_void(
        &mut self,
        run: usize,
        reading: usize,
        position: u64,
        (void, heard): (Option<Void>, Heard),
    ) {
        let (record, told) = (&mut self.runs[run], void.map_or(position..position, |void| void.taken));
        let read = &mut record.readings[reading];
        read.heard = heard;
        if record.has_untraced_input {
            // If it has gone back, what lay beyond is no longer in its hands.
            let earlier = read.deliveries.iter_mut().filter(|it| it.view < heard.resumption.max(heard.loss));
            earlier.for_each(|it| it.void_from = it.void_from.min(told.start));
        } else if !told.is_empty() {
            self.violate(Promise::ExactOutput, format!("consumer {reading} was told that {told:?} are void"));
        }
    }
}

impl Record {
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
            // Without state, any other reader gets the same or nothing.
            None if self.has_untraced_input && !self.graph.is_sequential() => None,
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
        let mut real = reads
            .flat_map(|(_, read)| &read.deliveries)
            .map(|it| &it.delivery)
            .filter(|it| it.touch.is_none());
        match delivery.touch {
            Some(Touch::Withheld) => {
                tally.withheld += delivery.count;
                let was_delivered = real.any(|it| (it.first..it.first + it.count).contains(&delivery.first));
                tally.withheld_after_delivery += u64::from(was_delivered);
            }
            Some(Touch::ThroughState) => tally.through_state += delivery.count,
            None => {}
        }
    }

    /// The stretches of `tokens` that have not been given up.
    pub(super) fn unlost(&self, feed: usize, tokens: Range<u64>) -> Vec<Range<u64>> {
        let kept = Vec::from_iter(tokens.filter(|&token| !self.feeds[feed].is_lost(token)));
        kept.chunk_by(|a, b| a + 1 == *b).map(|all| all[0]..all[all.len() - 1] + 1).collect()
    }
}
