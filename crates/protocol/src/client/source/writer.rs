//! One incarnation's pen: cuts tokens into blocks, and checks them against whatever is there already.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use retune_buffer::{Buffer, PAGE};
use retune_graph::Graph;

use super::copies::Copies;
use super::draft::Draft;
use super::gaps::Unbroken;
use super::recovery_scan::Finding;
use super::released::ReleasedTokens;
use crate::agent::Agent;
use crate::failure::Failure;
use crate::limits::MAX_FETCHES;
use crate::machine::ms;
use crate::model::block::{Item, Key, Label, SourceId, checksum};
use crate::model::content::Content;
use crate::model::frames::{frame_of, frame_tokens};
use crate::model::resolved_view::ResolvedView;
use crate::model::view::{Adopted, CANDIDATES, RunId, View};
use crate::settings::{FETCHES_IN_FLIGHT, RETRY_INTERVAL, TRANSFER_TIMEOUT};
use crate::{Incarnation, Link, Message, Nodes, Packing, Secret, Time};

/// Even a small buffer takes this many tiny blocks, so that they can share syncs.
const MIN_BUFFERED_BLOCKS: usize = 256;
const REFETCH_DELAY: Duration = ms(40);
/// Small blocks are adopted so many bytes at a time. A fast source leaves hundreds, and each fetch takes a round trip.
const ADOPTION_BYTES: usize = 8 << 20;

/// Who is writing what.
#[derive(Clone)]
pub(super) struct Identity {
    pub run: RunId,
    pub graph: Arc<Graph>,
    pub input: usize,
    pub source: SourceId,
    pub incarnation: Incarnation,
    pub secret: Secret,
    pub token_bytes: usize,
    pub packing: Packing,
    /// Whether it is no member, so that its blocks need digests and votes.
    pub has_jury: bool,
}

pub(super) struct Writer {
    pub id: Identity,
    pub copies: Copies,
    /// What earlier incarnations left, by frame.
    found: BTreeMap<u64, Finding>,
    /// The same as the controller records it.
    claim: Adopted,
    /// Found frames that are yet to be written again under our own number, which is what makes them final.
    adopting: BTreeSet<u64>,
    /// When the last of them was fetched, or the first asked for.
    adopted_last: Option<Time>,
    /// Once all are on two nodes. Until then `extent` could still shrink, so the caller must not rely on it.
    pub has_adopted: bool,
    /// Found blocks whose bytes we need, with when to ask next; and those bytes.
    fetching: BTreeMap<u64, Time>,
    fetched: BTreeMap<u64, Content>,
    /// Tokens that exist from the start without a gap.
    pub extent: u64,
    /// Tokens that are on two nodes from the start without a gap, and the bytes that are in later frames.
    pub replicated: u64,
    replicated_beyond: BTreeMap<u64, usize>,
    /// The caller's next token, and the first that has not been checked against what was found.
    pub cursor: u64,
    pub checked: u64,
    /// The caller's bytes of the frame that the cursor is in.
    open: Vec<Content>,
    /// Where the caller began.
    begun: u64,
    /// Frames, or their beginnings, in order.
    sealed: VecDeque<(u64, Draft)>,
    pub released: ReleasedTokens,
    /// It begins no frame from this one on.
    pub until_frame: u64,
    /// The last frame of zeros that it wrote, which serves for the next too.
    zeros: Option<Draft>,
}

impl Writer {
    /// Returns the writer, and what the controller is to record of its recovery scan, which began at `from_frame`.
    pub fn new(
        id: Identity,
        from_frame: u64,
        mut found: BTreeMap<u64, Finding>,
        view: &View,
    ) -> Result<(Writer, Adopted), Failure> {
        let (first_frame, entry) = (view.marks.first_frame, &view.sources[id.source]);
        // Nothing is left to show how far beyond the end an earlier incarnation got, unless it said so.
        let (freed, end) = (id.tokens(first_frame).start, view.input_end(id.input));
        if entry.end.is_none() && end.max(entry.acknowledged) < freed {
            return Err(Failure::Ended { end });
        }
        let first_frame = first_frame.max(from_frame);
        let Unbroken { short, extent, gone } = Unbroken::find(&id, first_frame, &mut found, view);
        let held = |frame| found.get(&frame).map_or(0, |finding| (finding.len / id.token_bytes) as u64);
        let is_final = |frame| {
            found.get(&frame).is_none_or(|finding| {
                finding.copies >= 2 && !entry.is_taken_over(finding.label.incarnation, frame)
            })
        };
        let from = (first_frame..short).find(|&frame| !is_final(frame)).unwrap_or(short);
        let mut adopted = Adopted { from, extent, strays: Vec::new() };
        for &frame in found.range(short + 1..).map(|(frame, _)| frame) {
            let first = id.tokens(frame).start;
            let start = adopted.strays.pop_if(|last| last.end == first).map_or(first, |last| last.start);
            adopted.strays.push(start..first + held(frame));
        }
        let own_end = entry.end.unwrap_or(u64::MAX);
        let writer = Writer {
            copies: Copies::new(id.secret),
            adopting: found.range(from..).map(|(&frame, _)| frame).collect(),
            adopted_last: None,
            has_adopted: false,
            fetching: BTreeMap::new(),
            fetched: BTreeMap::new(),
            extent: adopted.extent.min(own_end),
            replicated: id.tokens(from).start.min(own_end),
            replicated_beyond: gone,
            cursor: 0,
            checked: 0,
            open: Vec::new(),
            begun: 0,
            sealed: VecDeque::new(),
            released: ReleasedTokens::new(id.token_bytes),
            until_frame: u64::MAX,
            zeros: None,
            found,
            claim: adopted.clone(),
            id,
        };
        Ok((writer, adopted))
    }

    /// Goes on where the same client's last incarnation was, with all that it had not had acknowledged.
    pub fn resume_from(&mut self, agent: &Agent, old: Writer) {
        (self.begun, self.cursor, self.checked) = (old.begun, old.cursor, old.checked);
        (self.open, self.sealed, self.released) = (old.open, old.sealed, old.released);
        (self.replicated, self.has_adopted) = (self.replicated.max(old.replicated), true);
        // These have lost both copies since they were stored. The leader can give up only what counts as acknowledged.
        let lost = old.replicated_beyond.into_iter().filter(|(frame, _)| !self.found.contains_key(frame));
        self.replicated_beyond.extend(lost);
        for frame in old.copies.frames() {
            let bytes = old.copies.tokens(frame).expect("it was just listed");
            let found_len = self.found.get(&frame).map_or(0, |finding| finding.len);
            if frame < self.claim.from || bytes.len() < found_len {
                continue;
            }
            self.put(&agent.resolved, frame, self.id.draft(bytes));
            self.adopting.remove(&frame);
            // The caller has been told of this stray, and must still repeat it.
            if let Some(stray) = old.found.get(&frame).filter(|it| it.len > found_len) {
                self.found.insert(frame, stray.clone());
            }
        }
    }

    /// A found block that was on only one node may have gone since.
    pub fn cannot_adopt(&self, now: Time) -> bool {
        !self.adopting.is_empty() && self.adopted_last.is_some_and(|since| now > since + TRANSFER_TIMEOUT)
    }

    /// Whether only strays are still to be adopted, and nodes refuse them. They may have no room before the gap is filled.
    pub fn is_held_by_strays(&self) -> bool {
        let is_stray = |frame| self.id.tokens(frame).start > self.extent;
        self.adopting.is_empty()
            && self.copies.oldest().is_some_and(|(frame, is_refused)| is_refused && is_stray(frame))
    }

    /// A node could get no copy of a block that we adopt. If we cannot either, it has gone.
    pub fn adopt_again(&mut self, now: Time, frame: u64, label: Label) {
        if !self.has_adopted && self.found.contains_key(&frame) && self.copies.label(frame) == Some(label) {
            if self.adopting.is_empty() {
                self.adopted_last = Some(now);
            }
            self.adopting.insert(frame);
            self.fetched.remove(&frame);
        }
    }

    pub fn strays(&self) -> Vec<Range<u64>> {
        let blocks = self.found.iter().map(|(&frame, finding)| {
            let first = self.id.tokens(frame).start;
            first..first + (finding.len / self.id.token_bytes) as u64
        });
        blocks.filter(|tokens| tokens.start > self.extent).collect()
    }

    pub fn begin(&mut self, token: u64) {
        (self.begun, self.cursor, self.checked) = (token, token, token);
    }

    pub fn frame_rest(&self) -> u64 {
        self.id.tokens(self.id.frame_of(self.cursor)).end - self.cursor
    }

    /// Whether the blocks that are not yet acknowledged take less than `max_bytes` of memory. Strays do not count.
    pub fn has_room(&self, max_bytes: usize) -> bool {
        let (strays, stray_bytes) = self.copies.beyond(self.last_frame());
        let bytes = self.copies.bytes() - stray_bytes
            + self.sealed.iter().map(|(_, draft)| draft.content.len()).sum::<usize>();
        // However short a block is, its buffer takes a page.
        let max_blocks = (max_bytes / PAGE).max(MIN_BUFFERED_BLOCKS);
        bytes < max_bytes && self.copies.block_count() - strays + self.sealed.len() < max_blocks
    }

    /// Whether any block but a stray is yet to be acknowledged.
    pub fn is_sending(&self) -> bool {
        !self.sealed.is_empty() || self.is_storing(self.last_frame())
    }

    /// See [`Source::stored_frames`](super::Source::stored_frames).
    pub fn stored_frames(&self) -> u64 {
        self.last_frame().saturating_sub((self.copies.block_count() + self.sealed.len()) as u64)
    }

    fn is_storing(&self, last_frame: u64) -> bool {
        self.copies.oldest().is_some_and(|(frame, _)| frame <= last_frame)
    }

    /// Blocks beyond this one are strays.
    fn last_frame(&self) -> u64 {
        self.id.frame_of(self.cursor.max(self.extent))
    }

    /// Moves `extent` on, by putting zeros in the gaps of the frames that end by token `until`.
    /// Returns whether it wrote any.
    pub fn fill(&mut self, agent: &mut Agent, until: u64, max_bytes: usize) -> bool {
        let (mut has_written, first_frame) = (false, agent.view().marks.first_frame);
        while self.extent < until || self.found_end(self.id.frame_of(self.extent)) > self.extent {
            let frame = self.id.frame_of(self.extent);
            let (tokens, found_end) = (self.id.tokens(frame), self.found_end(frame));
            if found_end < tokens.end && frame >= first_frame {
                self.extent = self.extent.max(found_end);
                if tokens.end > until || !self.has_room(max_bytes) {
                    break;
                }
                // Zeros must not take the place of a start that only absent nodes have. No output needs the frame.
                if found_end < self.extent && !agent.view().losses.is_given_up(self.id.source, frame) {
                    let len = (tokens.end - tokens.start) as usize * self.id.token_bytes;
                    self.replicated_beyond.insert(frame, len);
                    (self.extent, has_written) = (tokens.end, true);
                    continue;
                }
                let zeros = self.zeros((tokens.end - found_end) as usize * self.id.token_bytes);
                let draft = if found_end == tokens.start {
                    zeros
                } else {
                    let Some(samples) = self.contents(agent, frame) else { break };
                    self.id.draft(Content::join(&[samples, zeros.content]))
                };
                self.put(&agent.resolved, frame, draft);
                has_written = true;
            }
            self.extent = tokens.end;
        }
        has_written
    }

    /// The token after those that were found in a frame.
    fn found_end(&self, frame: u64) -> u64 {
        let len = self.found.get(&frame).map_or(0, |finding| finding.len);
        self.id.tokens(frame).start + (len / self.id.token_bytes) as u64
    }

    fn zeros(&mut self, len: usize) -> Draft {
        self.zeros.take_if(|zeros| zeros.content.len() != len);
        self.zeros.get_or_insert_with(|| self.id.draft(Buffer::zeroed(len).freeze().into())).clone()
    }

    pub fn push(&mut self, mut bytes: Content) {
        assert!(bytes.len().is_multiple_of(self.id.token_bytes), "a source is given whole tokens");
        while !bytes.is_empty() {
            let rest = self.frame_rest();
            let tokens = rest.min((bytes.len() / self.id.token_bytes) as u64);
            self.open.push(bytes.split_to(tokens as usize * self.id.token_bytes));
            self.cursor += tokens;
            if tokens == rest {
                self.flush();
                self.open.clear();
            }
        }
    }

    pub fn is_between_frames(&self) -> bool {
        self.open.is_empty()
    }

    pub fn push_draft(&mut self, draft: Draft) {
        let rest = self.frame_rest();
        if !self.is_between_frames() || draft.content.len() != rest as usize * self.id.token_bytes {
            return self.push(draft.content);
        }
        self.sealed.push_back((self.id.frame_of(self.cursor), draft));
        self.cursor += rest;
    }

    pub fn flush(&mut self) {
        if self.open.len() > 1 {
            self.open = vec![Content::join(&self.open)];
        }
        if let Some(bytes) = self.open.first() {
            self.sealed.push_back((self.id.frame_of(self.cursor - 1), self.id.draft(bytes.clone())));
        }
    }

    pub fn fetched(&mut self, resolved: &ResolvedView, frame: u64, item: Item, body: Bytes) {
        // Any block will do of which enough stands, such as one that we have since made longer.
        if let (Some(found), label) = (self.found.get(&frame), item.label)
            && (label.run, label.key) == (self.id.run, self.id.key(frame))
            && label.incarnation <= self.id.incarnation
            && resolved.standing_bytes(item) >= found.len
            && label.fits(&body)
            && label.body_crc == checksum(&body)
            && self.fetching.remove(&frame).is_some()
        {
            self.fetched.insert(frame, label.content(&body, found.len));
        }
    }

    /// A node lacks a found block. One that the scan found it on may still be syncing it, so the next try comes soon.
    pub fn missing(&mut self, now: Time, frame: u64) {
        self.fetching.entry(frame).and_modify(|next_try| *next_try = (now + REFETCH_DELAY).min(*next_try));
    }

    pub fn advance(&mut self, agent: &mut Agent) -> Result<(), Failure> {
        let (first_frame, limit) = (agent.view().marks.first_frame, agent.view().marks.limit);
        if self.found.first_key_value().is_some_and(|(&frame, _)| frame < first_frame) {
            self.found = self.found.split_off(&first_frame);
            self.adopting = self.adopting.split_off(&first_frame);
            self.fetching = self.fetching.split_off(&first_frame);
        }
        // What has been freed was on two nodes, up to the input's end. Beyond that the floor waits for no source.
        let (freed, end) = (self.id.tokens(first_frame).start, agent.resolved.input_end(self.id.input));
        let released_end = freed.min(end);
        // A found block is written again first, since no node takes it after a longer one.
        while let Some((frame, draft)) = self.sealed.front().filter(|_| self.adopting.is_empty()).cloned()
            && frame < self.until_frame
        {
            let first = self.begun.max(self.id.tokens(frame).start);
            let tokens = first..first + (draft.content.len() / self.id.token_bytes) as u64;
            let outcome = match agent.view().sources[self.id.source].fills.overlapping(&tokens) {
                Some(filled) => Err(Failure::Filled { first: filled.start, end: filled.end }),
                None if agent.view().losses.is_given_up(self.id.source, frame) => Ok(true),
                None if frame < first_frame
                    || (tokens.end <= self.claim.extent && !self.found.contains_key(&frame)) =>
                {
                    // A frame that was flushed comes again from its start.
                    let unchecked = self.checked.clamp(first, tokens.end)..tokens.end.min(end);
                    let ours =
                        &draft.content.bytes[(unchecked.start - first) as usize * self.id.token_bytes..];
                    self.released
                        .compare(unchecked, ours, released_end.max(self.id.tokens(frame).end.min(end)))
                        .map(|()| true)
                }
                None => self.write(agent, frame, &draft),
            };
            match outcome {
                Ok(true) => {}
                // What comes before is stored first. It may fill a gap, and let the next incarnation begin beyond this.
                Err(failure) if !self.is_storing(frame) => return Err(failure),
                _ => break,
            }
            self.sealed.pop_front();
            self.checked = tokens.end;
        }
        for frame in self.next_to_adopt() {
            if let Some(bytes) = self.contents(agent, frame) {
                let first = self.id.tokens(frame).start;
                if first > self.claim.extent {
                    self.released.keep_stray(first, bytes.clone());
                }
                self.put(&agent.resolved, frame, self.id.draft(bytes));
                self.adopting.remove(&frame);
                self.adopted_last = Some(agent.now);
            }
        }
        let current = [self.checked, self.extent].map(|token| self.id.frame_of(token));
        self.fetched.retain(|frame, _| current.contains(frame));
        self.released.pass(self.checked.max(self.extent));

        self.copies.drop_before(first_frame);
        let limit = limit.0.div_ceil(self.id.graph.frame).min(self.until_frame);
        if let Some(jury) = agent.view().sources[self.id.source].jury.clone() {
            // Jurors forget the earliest frames, so strays wait for their turn.
            let last_frame = self.id.frame_of(self.checked.max(self.extent));
            self.copies.consult(agent, &jury, limit.min(last_frame + 1));
        }
        let losses = agent.view().losses.clone();
        let is_gap =
            |frame: u64| self.id.tokens(frame).is_empty() || losses.is_given_up(self.id.source, frame);
        let follows_a_gap = |frame: u64| frame > 0 && is_gap(frame - 1);
        self.copies.advance(agent, limit, follows_a_gap, |frame, label| {
            self.replicated_beyond.insert(frame, label.len);
            // One node may have had no copy to compare it with, while two others took it.
            self.adopting.remove(&frame);
        });
        if self.adopted_last.is_none() || agent.peers.is_any_transferring(agent.now) {
            self.adopted_last = Some(agent.now);
        }
        self.has_adopted |= self.adopting.is_empty() && self.copies.bytes() == 0;
        self.replicated = self.replicated.max(released_end);
        self.pass_given_up(agent.view());
        while let Some((&frame, &len)) = self.replicated_beyond.first_key_value()
            && self.id.tokens(frame).start <= self.replicated
        {
            self.replicated_beyond.remove(&frame);
            self.replicated =
                self.replicated.max(self.id.tokens(frame).start + (len / self.id.token_bytes) as u64);
            self.pass_given_up(agent.view());
        }
        if self.replicated < freed.min(self.cursor) { Err(Failure::Ended { end }) } else { Ok(()) }
    }

    fn next_to_adopt(&self) -> Vec<u64> {
        let block = self.adopting.first().map_or(0, |frame| self.found[frame].len);
        let count = (ADOPTION_BYTES / block.max(1)).clamp(FETCHES_IN_FLIGHT, MAX_FETCHES);
        self.adopting.iter().copied().take(count).collect()
    }

    /// Returns false if it must wait for a found block's bytes.
    fn write(&mut self, agent: &mut Agent, frame: u64, draft: &Draft) -> Result<bool, Failure> {
        let first = self.id.tokens(frame).start;
        // A block begins at its frame's start, so ours would put every token in another's place.
        if self.found_end(frame) < self.begun {
            return Err(Failure::Refused(format!(
                "cannot go on inside a frame whose tokens {first}..{} are on no node in service; bring back a node \
                 that has them",
                self.begun
            )));
        }
        if !self.found.contains_key(&frame) {
            // Those of its tokens that exist are only on absent nodes, and cannot be compared.
            let unseen = self.checked.max(first)..self.claim.extent;
            if !unseen.is_empty() {
                let ours = &draft.content.bytes[(unseen.start - first) as usize * self.id.token_bytes..];
                self.released.compare(unseen, ours, self.claim.extent)?;
            }
            self.put(&agent.resolved, frame, draft.clone());
            return Ok(true);
        }
        // Checksums would not do, since other bytes with the same checksum are easy to make.
        let len = self.found[&frame].len;
        let kept = self.released.stray(first).filter(|stray| stray.len() == len).cloned();
        let Some(theirs) = kept.or_else(|| self.contents(agent, frame)) else { return Ok(false) };
        let (ours, len) = (&draft.content, theirs.len());
        let skipped = self.begun.saturating_sub(first) as usize * self.id.token_bytes;
        let shared = ours.len().min(len - skipped);
        let agrees = theirs.bytes[skipped..][..shared] == ours.bytes[..shared];
        if !agrees {
            return Err(Failure::Different { first, end: first + (len / self.id.token_bytes) as u64 });
        }
        if ours.len() > shared {
            let is_same = skipped == 0 && ours.flags.slice(0..shared) == theirs.flags;
            let joined = || self.id.draft(Content::join(&[theirs, ours.slice(shared..ours.len())]));
            self.put(&agent.resolved, frame, if is_same { draft.clone() } else { joined() });
        }
        Ok(true)
    }

    fn put(&mut self, resolved: &ResolvedView, frame: u64, draft: Draft) {
        if self.copies.label(frame).is_none_or(|sent| sent.len < draft.content.len()) {
            let nodes = self.found.get(&frame).into_iter().flat_map(|finding| &finding.nodes);
            let found_on: Nodes = nodes.copied().take(CANDIDATES).collect();
            let label = draft.label(self.id.run, self.id.key(frame), self.id.incarnation);
            let label = if self.id.has_jury { label.with_digest(&draft.body) } else { label };
            let Range { start, end: frame_end } = self.id.tokens(frame);
            let end = start + (label.len / self.id.token_bytes) as u64;
            if self.id.has_jury && self.claim.omits(start..end) {
                self.copies.ballots.add(frame, label, &draft.body, end == frame_end);
            }
            let head = resolved.head_tokens(frame, self.id.source).filter(|&tokens| start + tokens < end);
            let head = head.map(|tokens| draft.head(tokens as usize * self.id.token_bytes));
            self.copies.add(frame, label, draft.body, found_on, head);
        }
    }

    /// The bytes of a found block, which are asked for if need be.
    fn contents(&mut self, agent: &mut Agent, frame: u64) -> Option<Content> {
        if let Some(bytes) = self.fetched.get(&frame) {
            return Some(bytes.clone());
        }
        // Once we have gone on, we cannot take back a stray whose only holder is lost. But it still waits here.
        if self.has_adopted
            && let Some(bytes) = self.copies.tokens(frame)
        {
            return Some(bytes.slice(0..self.found[&frame].len));
        }
        let next_try = self.fetching.entry(frame).or_default();
        if next_try.is_zero() || (agent.now >= *next_try && !agent.peers.is_any_transferring(agent.now)) {
            let is_first = std::mem::replace(next_try, agent.now + RETRY_INTERVAL).is_zero();
            let candidates =
                if is_first { Default::default() } else { agent.resolved.holders(frame, self.id.source) };
            let nodes = self.found[&frame].nodes.iter().chain(&candidates).copied();
            let mut nodes: Vec<_> = nodes.filter(|&node| !agent.peers.is_lost(node)).collect();
            // A silent node is worth a wait only if it is known to have the block.
            nodes.retain(|node| !agent.peers.is_silent(*node) || self.found[&frame].nodes.contains(node));
            if let Some(node) = agent.rng.pick(nodes.into_iter()) {
                agent.send(Link::Node(node), Message::Fetch { run: self.id.run, key: self.id.key(frame) });
                agent.watch(node);
            }
        }
        None
    }
}

impl Identity {
    pub fn tokens(&self, frame: u64) -> Range<u64> {
        frame_tokens(&self.graph, self.input, frame)
    }

    pub fn frame_of(&self, token: u64) -> u64 {
        frame_of(&self.graph, self.input, token)
    }

    fn draft(&self, content: Content) -> Draft {
        Draft::new(content, self.packing)
    }

    fn key(&self, frame: u64) -> Key {
        Key::Input { frame, source: self.source }
    }
}

#[cfg(test)]
mod tests;
