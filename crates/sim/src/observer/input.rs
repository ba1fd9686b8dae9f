//! The promises about input: two synced copies, and one content for each position.
//!
//! An incarnation that contradicts the others sends a *variant* of the input: every byte XOR a small number.
//! The zeros that stand in for an absent source count as one more variant.

use std::collections::BTreeSet;
use std::ops::Range;

use bytes::Bytes;
use retune_graph::{Name, Part, Position};
use retune_protocol::block::{Item, Key, Label};
use retune_protocol::frames::standing_bytes;
use retune_protocol::node::RELEASE_TIMEOUT;
use retune_protocol::view::{Adoptions, RunId, View};
use retune_protocol::{Incarnation, Time};

use super::flags::has_true_flags;
use super::{Observer, Promise, Record, end_of};
use crate::Tally;
use crate::world::{Disk, Image};

const ZEROS: u8 = u8::MAX;

/// What is known of one source.
pub struct Fed {
    pub incarnations: u32,
    /// The newest.
    pub variant: u8,
    pub acknowledged: u64,
    pub has_ended: bool,
    pub was_absent: bool,
    /// When the newest handover note was made that is known to be safe.
    pub handover: Option<retune_protocol::Time>,
    /// The variant of each token that has been acknowledged or computed from.
    fixed: Vec<Option<u8>>,
    /// The tokens that the control store says are zeros.
    pub filled: Vec<Range<u64>>,
    /// Those that it says have been given up.
    pub(super) lost: Vec<Range<u64>>,
    /// What the cluster calls it.
    pub id: Option<usize>,
}

/// What would go with a copy of a block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Loss {
    Nothing,
    /// Bytes that have been on two nodes, so that someone may be about to rely on them.
    Perhaps,
    Certain,
}

/// A node's request to free a copy beyond the second.
pub struct Release {
    asked: Time,
    /// Whether a fault has destroyed a copy of the block since, which the node cannot be expected to know.
    is_overtaken: bool,
}

impl Fed {
    pub(super) fn new(tokens: u64) -> Fed {
        Fed {
            incarnations: 0,
            variant: 0,
            acknowledged: 0,
            has_ended: false,
            was_absent: false,
            handover: None,
            fixed: vec![None; tokens as usize],
            filled: Vec::new(),
            lost: Vec::new(),
            id: None,
        }
    }

    fn is_filled(&self, token: u64) -> bool {
        self.filled.iter().any(|tokens| tokens.contains(&token))
    }

    pub fn is_lost(&self, token: u64) -> bool {
        self.lost.iter().any(|tokens| tokens.contains(&token))
    }

    /// Forgets the bytes of the tokens from `from` on that the newest incarnation has not found. Returns how many had any.
    pub(super) fn reopen(&mut self, from: u64, adoptions: &Adoptions) -> u64 {
        let is_open = |&token: &u64| {
            adoptions.found_until(token) == token && !self.is_lost(token) && !self.is_filled(token)
        };
        let open = Vec::from_iter((from..self.fixed.len() as u64).filter(is_open));
        open.into_iter().filter_map(|token| self.fixed[token as usize].take()).count() as u64
    }

    pub(super) fn has_bytes_from(&self, token: u64) -> bool {
        self.fixed.iter().skip(token as usize).any(Option::is_some)
    }

    /// How many zeros were computed from.
    pub(super) fn zeros_used(&self) -> u64 {
        self.fixed.iter().filter(|&&variant| variant == Some(ZEROS)).count() as u64
    }

    /// Returns the variant that a new incarnation sends.
    pub fn incarnate(&mut self, contradicts: bool) -> u8 {
        self.incarnations += 1;
        self.variant += u8::from(contradicts);
        self.variant
    }
}

impl Record {
    pub(super) fn name(&self, feed: usize, tokens: Range<u64>) -> Name {
        let plan = &self.workload.feeds[feed];
        let mut name = Name { tokens, ..self.inputs[plan.input].name.clone() };
        name.region.0.iter_mut().zip(plan.range.ranges()).for_each(|(all, own)| *all = own.clone());
        name
    }

    pub fn sent(&self, feed: usize, tokens: Range<u64>, variant: u8) -> Bytes {
        let part = self.inputs[self.workload.feeds[feed].input].extract(&self.name(feed, tokens));
        match variant {
            0 => part.bytes,
            ZEROS => vec![0; part.bytes.len()].into(),
            _ => part.bytes.iter().map(|byte| byte ^ variant).collect(),
        }
    }

    /// Each input as it was accepted. Tokens that nothing fixed can have had no effect.
    pub(super) fn accepted(&self) -> Vec<Vec<u8>> {
        let inputs = self.inputs.iter().enumerate().map(|(input, whole)| {
            let name = Name { tokens: 0..end_of(&self.workload, input), ..whole.name.clone() };
            let mut bytes = whole.extract(&name).bytes.to_vec();
            for (feed, fed) in
                self.feeds.iter().enumerate().filter(|&(feed, _)| self.workload.feeds[feed].input == input)
            {
                for (token, variant) in (0..)
                    .zip(&fed.fixed)
                    .filter_map(|(token, fixed)| Some((token, fixed.filter(|&it| it > 0)?)))
                {
                    let tokens = token..token + 1;
                    Part { name: self.name(feed, tokens.clone()), bytes: self.sent(feed, tokens, variant) }
                        .copy_into(&name, &mut bytes);
                }
            }
            bytes
        });
        inputs.collect()
    }

    /// The first of a source's tokens that some unconfirmed output may depend on.
    pub fn first_needed(&self, feed: usize) -> u64 {
        let (graph, readings) = (&self.graph, self.workload.readings.iter().zip(&self.readings));
        let readings = readings.filter(|(plan, read)| !plan.is_best_effort && read.confirmed < read.tokens);
        let positions =
            readings.map(|(plan, read)| graph.position_of(graph.outputs[plan.output].stream, read.confirmed));
        let Some(position) = positions.min() else { return u64::MAX };
        let front = graph.front(position, &graph.open_ends());
        graph.first_needed(&front)[graph.inputs[self.workload.feeds[feed].input].stream.0]
    }

    /// Whether another source ends this one's input after `end` tokens, while it or another input goes further.
    pub fn is_cut_short(&self, feed: usize, end: u64) -> bool {
        let (feeds, graph) = (&self.workload.feeds, &self.graph);
        let ends_at =
            |input: usize| graph.position_of(graph.inputs[input].stream, end_of(&self.workload, input));
        let input = feeds[feed].input;
        feeds.iter().enumerate().any(|(other, it)| other != feed && (it.input, it.tokens) == (input, end))
            && (feeds[feed].tokens > end
                || (0..graph.inputs.len()).any(|other| ends_at(other) > ends_at(input)))
    }

    fn frame_of(&self, feed: usize, token: u64) -> u64 {
        self.graph.position_of(self.name(feed, 0..1).stream, token).0 / self.graph.frame
    }

    pub(super) fn frame_start(&self, feed: usize, frame: u64) -> u64 {
        self.graph.input_before(self.workload.feeds[feed].input, Position(frame * self.graph.frame))
    }

    pub(super) fn token_bytes(&self, feed: usize) -> usize {
        self.graph.bytes(&self.name(feed, 0..1))
    }

    /// The source of an input block, and the acknowledged tokens in it that are still needed.
    fn needed(&self, label: Label) -> Option<(usize, Range<u64>)> {
        let Key::Input { frame, source } = label.key else { return None };
        let feed = self.feeds.iter().position(|fed| fed.id == Some(source)).filter(|_| !self.is_stopped)?;
        let start = self.frame_start(feed, frame);
        let end = self.feeds[feed].acknowledged.min(start + (label.len / self.token_bytes(feed)) as u64);
        (start < end && self.first_needed(feed) < end && !self.feeds[feed].is_lost(start))
            .then_some((feed, start..end))
    }

    /// Returns the first token that had other bytes.
    fn fix(&mut self, feed: usize, tokens: Range<u64>, variant: u8) -> Option<u64> {
        let fed = &mut self.feeds[feed];
        tokens.into_iter().find(|&token| {
            fed.is_filled(token) != (variant == ZEROS)
                || *fed.fixed[token as usize].get_or_insert(variant) != variant
        })
    }
}

/// A disk's blocks of the same place that begin with `bytes`.
/// A node cannot know of a flipped bit before it reads it, so for some purposes a rotten copy counts.
fn alike(label: Label, bytes: &[u8], image: &Image, counts_rotten: bool) -> impl Iterator<Item = Label> {
    let blocks = image.blocks.range(
        Label {
            incarnation: Incarnation(0),
            len: 0,
            crc: 0,
            body_crc: 0,
            digest: None,
            flags: Default::default(),
            ..label
        }..,
    );
    blocks
        .take_while(move |(other, _)| (other.run, other.key) == (label.run, label.key))
        .filter(move |(other, theirs)| {
            other.unpack(theirs, 0..other.len).starts_with(bytes)
                && (counts_rotten || image.read(other).is_some())
        })
        .map(|(&other, _)| other)
}

impl Observer {
    pub fn synced(&mut self, node: usize, label: Label, body: &Bytes) {
        let content = label.content(body, label.len);
        if self.has_flags
            && let (Key::Input { source, .. }, record) = (label.key, self.run(label.run))
            && let Some(feed) = record.feeds.iter().position(|fed| fed.id == Some(source))
            && !has_true_flags(&content, record.token_bytes(feed))
        {
            self.violate(Promise::OneContent, format!("node {node} has {:?} with false flags", label.key));
        }
        self.synced.entry((label.run, label.key)).or_default().push((node, content.bytes));
    }

    /// The record of zeros may never take in a token that has other bytes, nor let go of one that has zeros.
    pub fn fills_committed(&mut self, view: &View) {
        let Some(record) = self.runs.iter_mut().find(|record| Some(record.id) == view.run_id()) else {
            return;
        };
        let mut wrong = None;
        for (feed, (plan, fed)) in record.workload.feeds.iter().zip(&mut record.feeds).enumerate() {
            let entry = view.sources.iter().find(|it| (it.input, &it.range) == (plan.input, &plan.range));
            let filled: Vec<_> = entry.iter().flat_map(|entry| entry.fills.ranges()).collect();
            fed.was_absent |= entry.is_some_and(|entry| entry.is_absent);
            if filled != fed.filled {
                fed.filled = filled;
                let differs = |&token: &u64| {
                    fed.fixed[token as usize]
                        .is_some_and(|variant| (variant == ZEROS) != fed.is_filled(token))
                };
                wrong = wrong.or((0..fed.fixed.len() as u64).find(differs).map(|token| (feed, token)));
            }
        }
        if let Some((feed, token)) = wrong {
            self.violate(
                Promise::OneContent,
                format!("a fill is wrong about token {token} of source {feed}"),
            );
        }
    }

    /// A fault has taken one copy of this block.
    pub fn destroyed(&mut self, label: Label) {
        let newest = self.destroyed.entry((label.run, label.key)).or_default();
        *newest = label.incarnation.max(*newest);
        let releases =
            self.releases.iter_mut().filter(|((it, _), _)| (it.run, it.key) == (label.run, label.key));
        releases.for_each(|(_, release)| release.is_overtaken = true);
    }

    pub fn releasing(&mut self, now: Time, node: usize, label: Label) {
        self.releases.insert((label, node), Release { asked: now, is_overtaken: false });
    }

    /// Whether the node may be about to free this copy, with the agreement of two others.
    pub fn is_releasing(&self, now: Time, node: usize, label: Label) -> bool {
        self.releases.get(&(label, node)).is_some_and(|release| now <= release.asked + RELEASE_TIMEOUT)
    }

    /// The node has decided to free this copy. A request that has lapsed by then excuses nothing.
    pub fn freeing(&mut self, now: Time, node: usize, label: Label) {
        if !self.is_releasing(now, node, label) {
            self.releases.remove(&(label, node));
        }
    }

    /// Whether the control store says that a later source went on without this block. It is then no copy, even if
    /// that source has sent the same bytes. If all copies of acknowledged input were overruled, [`Self::freed`] tells.
    fn is_overruled(&self, label: Label, view: &View) -> bool {
        self.standing_bytes(label, view) == Some(0)
    }

    pub fn is_overruled_in_part(&self, label: Label, view: &View) -> bool {
        self.standing_bytes(label, view).is_some_and(|bytes| (1..label.len).contains(&bytes))
    }

    /// `None` unless it is input of the view's run.
    fn standing_bytes(&self, label: Label, view: &View) -> Option<usize> {
        let Key::Input { source, .. } = label.key else { return None };
        let entry = view.sources.get(source).filter(|_| view.run_id() == Some(label.run))?;
        Some(standing_bytes(&self.run(label.run).graph, entry, Item { label, replicated: 0 }))
    }

    /// A node may compute from all of a block that it calls replicated, so no later source may have cut that short.
    /// This does not depend on whether any output happens to be made from the rest.
    pub fn called_replicated(&mut self, node: usize, label: Label, view: &View) {
        if self.is_overruled_in_part(label, view) && !self.destroyed.contains_key(&(label.run, label.key)) {
            let what = format!("n{node} calls {:?} replicated, although it is overruled in part", label.key);
            self.violate(Promise::OneContent, what);
        }
    }

    fn history(&self, label: Label) -> &[(usize, Bytes)] {
        self.synced.get(&(label.run, label.key)).map_or(&[], Vec::as_slice)
    }

    /// The nodes that have ever synced the acknowledged tokens of a block. There are none unless those are still needed.
    pub fn holders_if_needed(&self, label: Label) -> BTreeSet<usize> {
        let record = self.run(label.run);
        let Some((feed, tokens)) = record.needed(label) else { return BTreeSet::new() };
        let len = (tokens.end - tokens.start) as usize * record.token_bytes(feed);
        self.history(label).iter().filter(|(_, bytes)| bytes.len() >= len).map(|&(node, _)| node).collect()
    }

    /// A new incarnation may skip what it is told exists, so the last of that too must have been on two nodes.
    pub fn found(&mut self, run: usize, feed: usize, extent: u64) {
        if let Some(holders) = self.too_few_holders(&self.runs[run], feed, extent) {
            let what =
                format!("source {feed} found {extent} tokens, but the last was synced only on {holders:?}");
            self.violate(Promise::TwoCopies, what);
        }
    }

    /// The nodes that have ever synced the token before `end`, if they are fewer than two.
    fn too_few_holders(&self, record: &Record, feed: usize, end: u64) -> Option<BTreeSet<usize>> {
        let (frame, source) = (record.frame_of(feed, end.checked_sub(1)?), record.feeds[feed].id?);
        let len = (end - record.frame_start(feed, frame)) as usize * record.token_bytes(feed);
        let history = self.synced.get(&(record.id, Key::Input { frame, source })).into_iter().flatten();
        let holders = history.filter(|(_, bytes)| bytes.len() >= len).map(|&(node, _)| node);
        Some(BTreeSet::from_iter(holders))
            .filter(|holders| holders.len() < 2 && !record.feeds[feed].is_lost(end - 1))
    }

    /// Returns the nodes that have synced these tokens, for each frame.
    pub fn acknowledged(
        &mut self,
        run: usize,
        feed: usize,
        tokens: Range<u64>,
        variant: u8,
    ) -> Vec<BTreeSet<usize>> {
        let stretches = self.runs[run].unlost(feed, tokens).into_iter();
        stretches.flat_map(|tokens| self.stored(run, feed, tokens, variant)).collect()
    }

    fn stored(&mut self, run: usize, feed: usize, tokens: Range<u64>, variant: u8) -> Vec<BTreeSet<usize>> {
        let mut all_holders = Vec::new();
        if let Some(token) = self.runs[run].fix(feed, tokens.clone(), variant) {
            self.violate(
                Promise::OneContent,
                format!("token {token} of source {feed} was acknowledged with other bytes"),
            );
            return all_holders;
        }
        let record = &self.runs[run];
        let source = record.feeds[feed].id.unwrap_or(usize::MAX);
        let mut frame = record.frame_of(feed, tokens.start);
        while let Some(within) = retune_graph::overlap(
            &tokens,
            &(record.frame_start(feed, frame)..record.frame_start(feed, frame + 1)),
        ) {
            let skipped =
                (within.start - record.frame_start(feed, frame)) as usize * record.token_bytes(feed);
            let (sent, history) = (
                record.sent(feed, within.clone(), variant),
                self.synced.get(&(record.id, Key::Input { frame, source })),
            );
            let holders = history
                .into_iter()
                .flatten()
                .filter(|(_, bytes)| bytes.get(skipped..).is_some_and(|rest| rest.starts_with(&sent)));
            let holders: BTreeSet<usize> = holders.map(|&(node, _)| node).collect();
            if holders.len() < 2 {
                let what = format!(
                    "tokens {within:?} of source {feed} were acknowledged, but synced only on {holders:?}"
                );
                self.violate(Promise::TwoCopies, what);
                return all_holders;
            }
            all_holders.push(holders);
            frame += 1;
        }
        let fed = &mut self.runs[run].feeds[feed];
        fed.acknowledged = fed.acknowledged.max(tokens.end);
        self.check_plain_stop(run);
        all_holders
    }

    pub fn computed_from(&mut self, run: RunId, parts: &[Part]) {
        let feeds = self.run(run).feeds.len();
        for (part, feed) in parts.iter().flat_map(|part| (0..feeds).map(move |feed| (part, feed))) {
            let record = self.run(run);
            let tokens = 0..record.workload.feeds[feed].tokens;
            let Some(name) = record.name(feed, tokens).overlap(&part.name) else { continue };
            if let Some(holders) = self.too_few_holders(record, feed, name.tokens.end) {
                let what =
                    format!("{:?} of source {feed} were used, but synced only on {holders:?}", name.tokens);
                return self.violate(Promise::TwoCopies, what);
            }
            let record = &mut self.runs[run.0 as usize - 1];
            let plan = &record.workload.feeds[feed];
            let (given, sent) = (part.extract(&name).bytes, record.inputs[plan.input].extract(&name).bytes);
            let size = given.len() / name.token_count() as usize;
            for (token, (given, sent)) in name.tokens.zip(given.chunks(size).zip(sent.chunks(size))) {
                let fed = &record.feeds[feed];
                if fed.is_lost(token) && given.iter().all(|&byte| byte == 0) {
                    continue;
                }
                let (variant, was_sent) = match given[0] ^ sent[0] {
                    _ if fed.is_filled(token) => (ZEROS, given.iter().all(|&byte| byte == 0)),
                    mask => (mask, mask <= fed.variant && given.iter().zip(sent).all(|(a, b)| a ^ b == mask)),
                };
                if !was_sent || record.fix(feed, token..token + 1, variant).is_some() {
                    return self.violate(
                        Promise::OneContent,
                        format!("token {token} of source {feed} was computed from with other bytes"),
                    );
                }
            }
        }
    }

    /// A node may not by its own choice leave needed input with fewer than two copies.
    pub fn freed(
        &mut self,
        node: usize,
        label: Label,
        bytes: &[u8],
        disks: &[Disk],
        view: &View,
        tally: &mut Tally,
    ) {
        let release = self.releases.remove(&(label, node));
        let is_overruled = self.is_overruled(label, view);
        tally.overruled_freed += u64::from(is_overruled);
        let record = self.run(label.run);
        let Some((feed, tokens)) = record.needed(label) else { return };
        tally.surplus_freed += u64::from(release.is_some());
        let bytes = &bytes[..(tokens.end - tokens.start) as usize * record.token_bytes(feed)];
        let copies = |counts_rotten| -> BTreeSet<usize> {
            let nodes = self.history(label).iter().map(|&(node, _)| node);
            let stands = |copy| !self.is_overruled(copy, view);
            nodes.filter(|&node| alike(label, bytes, &disks[node].image, counts_rotten).any(stands)).collect()
        };
        let (believed, holders) = (copies(true), copies(false));
        // Unless a fault has taken one, two copies must stand, whatever else is overruled.
        let was_no_copy = is_overruled && self.destroyed.contains_key(&(label.run, label.key));
        // A node that has a longer block in its place cannot know that this has rotted since.
        let is_overtaken = release.is_some_and(|release| release.is_overtaken);
        let is_excused = believed.contains(&node) || was_no_copy || is_overtaken;
        // Nor can it know that both of the nodes which agreed to keep the block have lost their disks since.
        let emptied = self
            .history(label)
            .iter()
            .map(|&(other, _)| other)
            .filter(|&other| other != node && disks[other].image.blocks.is_empty());
        let has_lost_both = is_overtaken && BTreeSet::from_iter(emptied).len() >= 2;
        let is_short = (holders.is_empty() && !has_lost_both) || (holders.len() < 2 && !is_excused);
        if is_short && record.is_accepted(feed, tokens.clone(), bytes) {
            let what = format!(
                "n{node} freed tokens {tokens:?} of source {feed}, which are needed and now only on {holders:?}"
            );
            self.violate(Promise::TwoCopies, what);
        }
    }

    /// What would be lost if `node` no longer had this block. `view` is the control store's.
    /// Other nodes' copies do not count if they are `going`.
    pub fn loss(
        &self,
        node: usize,
        label: Label,
        disks: &[Disk],
        view: &View,
        going: impl Fn(usize, Label) -> bool,
    ) -> Loss {
        let (Some(ours), history, record) =
            (disks[node].image.read(&label), self.history(label), self.run(label.run))
        else {
            return Loss::Nothing;
        };
        let ours = label.unpack(ours, 0..label.len);
        let others = || history.iter().map(|&(other, _)| other).filter(|&other| other != node);
        let copies = |bytes: &[u8]| -> Vec<Label> {
            let labels = |&other: &usize| {
                let stays = |&copy: &Label| !going(other, copy) && !self.is_overruled(copy, view);
                alike(label, bytes, &disks[other].image, false).filter(stays).collect::<Vec<_>>()
            };
            others().collect::<BTreeSet<_>>().iter().flat_map(labels).collect()
        };
        let is_last = |bytes: &[u8]| ours.starts_with(bytes) && copies(bytes).is_empty();
        // Any copy must do for the first loss. But if a later incarnation's pair loses both its copies, an older
        // block that is on one node alone may never have been acknowledged, and the cluster is right to doubt it.
        let outlived = self
            .destroyed
            .get(&(label.run, label.key))
            .map_or(Incarnation(0), |&it| it.min(label.incarnation));
        let may_be_last = |bytes: &[u8]| {
            let copies = copies(bytes);
            let is_paired = |copy: &Label| copies.iter().filter(|&other| other == copy).count() > 1;
            ours.starts_with(bytes)
                && !copies.iter().any(|copy| copy.incarnation >= outlived || is_paired(copy))
        };
        let (is_kept, is_relied_on) = match label.key {
            Key::Input { frame, .. } => (frame >= view.marks.first_frame, false),
            // One from before an amendment has been replaced by another at the same position.
            Key::Snapshot { position, revision, .. } if revision < view.snapshot_revision(position) => {
                (false, false)
            }
            Key::Snapshot { position, .. } => (position >= view.marks.floor, position == view.marks.floor),
            Key::Spill { .. } | Key::Handover { .. } => (false, false),
            Key::Table { hash, .. } => (
                true,
                view.tables.iter().any(|entry| entry.hash == hash && entry.from.is_some() && !entry.expired),
            ),
        };
        let is_acknowledged = record.needed(label).is_some_and(|(feed, tokens)| {
            let bytes = &ours[..(tokens.end - tokens.start) as usize * record.token_bytes(feed)];
            is_last(bytes) && record.is_accepted(feed, tokens, bytes)
        });
        let was_on_two = |(first, bytes): &(usize, Bytes)| {
            history.iter().any(|(second, other)| second != first && other.starts_with(bytes))
        };
        match view.run_id() == Some(label.run) && is_kept {
            true if is_acknowledged || (is_relied_on && is_last(&ours)) => Loss::Certain,
            true if history.iter().any(|entry| was_on_two(entry) && may_be_last(&entry.1)) => Loss::Perhaps,
            _ => Loss::Nothing,
        }
    }
}

impl Record {
    /// Whether `bytes` agree with all that is fixed of these tokens.
    fn is_accepted(&self, feed: usize, tokens: Range<u64>, bytes: &[u8]) -> bool {
        let (size, sent) = (self.token_bytes(feed), self.sent(feed, tokens.clone(), 0));
        let variants = bytes.iter().zip(&sent).step_by(size).map(|(a, b)| a ^ b);
        tokens.zip(variants).all(|(token, variant)| {
            self.feeds[feed].fixed[token as usize].is_none_or(|fixed| fixed == variant || fixed == ZEROS)
        })
    }
}
