//! Edits the view's list of sources and their turns, and sends inventory polls and deals. The decisions are made in `ingest/`.

use std::ops::Range;

use retune_compiler::NodeId;
use retune_graph::Rectangle;

use super::requests::DONE;
use crate::controller::Controller;
use crate::controller::callers::admission::check_sources;
use crate::controller::deadlines::Cause;
use crate::controller::ingest::disks::check_new_source;
use crate::controller::ingest::sources::{check_gaps, credible, find_source, sources_of_parts, vouched};
use crate::controller::ingest::successors::Successor;
use crate::controller::log::edit;
use crate::controller::losses::ends::resumption;
use crate::controller::observed::observed;
use crate::controller::requests::{Outcome, Pending, wait_for};
use crate::limits::MAX_FILLS;
use crate::model::block::SourceId;
use crate::model::deals::DealCursor;
use crate::model::frames::{frame_tokens, input_shape};
use crate::model::view::{HostId, Jury, Roster, RunId, Sender, SourceEntry, Turns, View};
use crate::wire::bounds::encoded_bytes;
use crate::wire::inventory_poll::Answer;
use crate::wire::report::{ClientReport, Load};
use crate::wire::request::{AbsentPart, Adoption, Reply, RequestError};
use crate::wire::secret::SecretHash;
use crate::wire::status::describe_part;
use crate::{Incarnation, Link, Message, Secret, Time};

impl Controller {
    pub(in crate::controller) fn open(
        &mut self,
        run: RunId,
        input: usize,
        range: Rectangle,
        is_filler: bool,
        is_renewal: bool,
        secret: Secret,
    ) -> Outcome {
        self.observed().current(Some(run))?;
        let old = find_source(self.observed(), input, &range)?;
        if is_filler && !old.is_some_and(|old| self.view().sources[old].is_absent) {
            return Err(RequestError::NotAbsent.into());
        }
        // A first incarnation scans nobody. Only a node's joining shows that our store has not forgotten others.
        if self.membership.reports().is_empty() || old.is_some_and(|it| self.end_checks.holds(it)) {
            return wait_for(Cause::Nodes);
        }
        let source = old.map_or_else(|| self.add_source(input, range), Ok)?;
        let entry = &mut edit!(self, sources)[source];
        (entry.incarnation, entry.is_absent) = (entry.incarnation.next(), is_filler);
        entry.last_mark = if entry.has_left() { SourceEntry::HAS_LEFT } else { 0 };
        entry.opener = secret.hash();
        self.follow_incarnation(source, is_renewal);
        self.ingest.opened(self.now, source);
        // Now, so that the adoption which follows finds room in the view as soon as input has been freed.
        let (first_frame, graph) =
            (self.view().marks.first_frame, self.observed().current(Some(run))?.graph.clone());
        for entry in edit!(self, sources) {
            entry.adoptions.forget_before(frame_tokens(&graph, entry.input, first_frame).start);
        }
        Ok(Reply::Opened { source, incarnation: self.view().sources[source].incarnation })
    }

    /// Begins an incarnation that no client has, so that the nodes refuse the blocks of the present one.
    pub(super) fn fence_source(&mut self, source: SourceId) {
        let entry = &self.view().sources[source];
        if entry.has_opener() && entry.end.is_none() {
            let entry = &mut edit!(self, sources)[source];
            (entry.incarnation, entry.opener) = (entry.incarnation.next(), SecretHash::default());
            self.follow_incarnation(source, false);
        }
    }

    fn add_source(&mut self, input: usize, range: Rectangle) -> Result<SourceId, RequestError> {
        let elements = range.elements(input_shape(&self.observed().current(None)?.graph, input));
        check_new_source(self.observed(), input, elements)?;
        edit!(self, sources).push(SourceEntry::new(input, range));
        Ok(self.view().sources.len() - 1)
    }

    /// Replies with [`Reply::Done`] if it does nothing. The view that comes with that says why.
    pub(in crate::controller) fn renew(
        &mut self,
        run: RunId,
        (source, incarnation): (SourceId, Incarnation),
        is_stuck: bool,
        secret: Secret,
    ) -> Outcome {
        self.observed().current(Some(run))?;
        let view = self.view();
        let is_worth_it = |jury: &Jury| jury.is_worth_renewing(&view.roster, source);
        let turn = view.turn_of(source, secret).filter(|it| it.is_first && it.incarnation == incarnation);
        match turn.map(|_| &view.sources[source]) {
            // The request may have waited for a leader, while other nodes went.
            Some(entry) if is_stuck || entry.jury.as_ref().is_some_and(is_worth_it) => {
                self.open(run, entry.input, entry.range.clone(), entry.is_absent, true, secret)
            }
            _ => DONE,
        }
    }

    pub(in crate::controller) fn adopt(
        &mut self,
        run: RunId,
        source: SourceId,
        adoption: Adoption,
        since: &mut Option<Time>,
    ) -> Outcome {
        if self.view().sources[source].is_decided() {
            return DONE;
        }
        match self.ingest.judge_scan(observed!(self), run, source, &adoption, since)? {
            None => return wait_for(Cause::Nodes),
            Some(false) => return Ok(Reply::ScanAgain),
            Some(true) => {}
        }
        let resumption = resumption(self.observed(), source, &adoption);
        let Adoption { found, needs_jury, host, .. } = adoption;
        let jury_bytes =
            if needs_jury && self.view().sources[source].jury.is_none() { Jury::MAX_BYTES } else { 0 };
        let resumption_bytes = resumption.as_ref().map_or(0, encoded_bytes);
        check_sources(self.view(), SourceEntry::adoption_bytes(&found) + jury_bytes + resumption_bytes)?;
        resumption.into_iter().for_each(|resumption| self.resume(resumption));
        if self.view().turns.has_moved(source) {
            // The frames of a sender that has only renewed its jury are where they were, and so are its successor's.
            if self.view().turns.senders(source).is_empty() {
                self.set_moved_host(source, found.from, host);
            }
        } else if let Some(hosts) = self.view().source_hosts.moved(source, host, found.from) {
            *edit!(self, source_hosts) = hosts;
        }
        let jury = needs_jury.then(|| Jury::appoint(&self.view().roster, source));
        let entry = &mut edit!(self, sources)[source];
        entry.adoptions.push(entry.incarnation, found);
        (entry.jury, entry.last_mark) = (jury, 0);
        DONE
    }

    pub(in crate::controller) fn mark(
        &mut self,
        pending: &mut Pending,
        run: RunId,
        (source, incarnation): (SourceId, Incarnation),
        acknowledged: u64,
        note: String,
        (end, is_last): (bool, bool),
    ) -> Outcome {
        vouched(self.observed(), run, source, incarnation, acknowledged)?;
        // A late copy must not bring back an older note. The numbers of an incarnation's requests rise.
        if pending.id <= self.view().sources[source].last_mark {
            return DONE;
        }
        let since = *pending.since.get_or_insert(self.now);
        if acknowledged > credible(self.observed(), source)
            || (end && !self.ingest.may_end_stream(observed!(self), source, acknowledged, since)?)
        {
            return wait_for(Cause::Nodes);
        }
        let added = note.len().saturating_sub(self.view().sources[source].note.len());
        check_sources(self.view(), added)?;
        let has_left = is_last && !self.view().is_handing_over(source);
        let entry = &mut edit!(self, sources)[source];
        (entry.acknowledged, entry.note) = (entry.acknowledged.max(acknowledged), note);
        entry.last_mark = if has_left && acknowledged >= entry.adoptions.reach() {
            SourceEntry::HAS_LEFT
        } else {
            pending.id
        };
        entry.end = entry.end.or(end.then_some(entry.acknowledged));
        entry.is_absent &= entry.end.is_none();
        DONE
    }

    /// Replies once the successor has the turn.
    pub(in crate::controller) fn succeed(
        &mut self,
        run: RunId,
        (input, range): (usize, Rectangle),
        successor: Successor,
    ) -> Outcome {
        self.observed().current(Some(run))?;
        let source = find_source(self.observed(), input, &range)?
            .ok_or("this slice has never had a source; open one instead")?;
        let senders = self.view().turns.senders(source);
        if let Some(&Sender { incarnation, .. }) = senders.iter().find(|it| it.secret == successor.secret) {
            return Ok(Reply::Opened { source, incarnation });
        }
        if let Some(link) = self.ingest.await_turn(observed!(self), source, successor)? {
            self.callers.send(link, Message::AskToYield { earliest_frame: successor.earliest_frame });
        }
        wait_for(Cause::Clients)
    }

    /// Replies with [`Reply::Done`] either way. The view that comes with that says whether the slice has moved.
    pub(in crate::controller) fn yield_turn(
        &mut self,
        source: SourceId,
        edge: u64,
        secret: Secret,
    ) -> Outcome {
        let has_room =
            self.view().turns.has_moved(source) || check_sources(self.view(), Turns::SLICE_BYTES).is_ok();
        let successor = self.ingest.take_successor(observed!(self), source, edge).filter(|_| has_room);
        let Some((successor, turn)) = successor.zip(self.view().turn_of(source, secret)) else { return DONE };
        let sender = |secret, from_frame| Sender { secret, incarnation: turn.incarnation, from_frame };
        let (version, senders) =
            (self.log.next(), [sender(secret.hash(), turn.frames.start), sender(successor.secret, edge)]);
        edit!(self, turns).begin_move(version, source, senders);
        if self.view().sources[source].has_left() {
            edit!(self, sources)[source].last_mark = 0;
        }
        self.set_moved_host(source, edge, successor.host);
        if let Some(pending) = self.callers.take_request(successor.request) {
            self.attempt(pending);
        }
        DONE
    }

    /// Ends the turns whose frames are all acknowledged.
    pub(in crate::controller) fn end_drained_turns(&mut self) {
        let (seen, Some(run)) = (self.observed(), &self.log.draft.run) else { return };
        let drained = seen.view().turns.edges().filter(|&(source, edge)| {
            let input = seen.view().sources[source].input;
            seen.acknowledged(run, source) >= frame_tokens(&run.graph, input, edge).start
        });
        for (source, _) in Vec::from_iter(drained) {
            self.edit_senders(source).remove(0);
            self.ingest.opened(self.now, source);
            // The successor numbers its requests afresh.
            if self.view().sources[source].last_mark > 0 {
                edit!(self, sources)[source].last_mark = 0;
            }
        }
    }

    /// A new incarnation fences both senders. But if the first `has_renewed` its jury, the second keeps its place, and
    /// renews in its turn.
    fn follow_incarnation(&mut self, source: SourceId, has_renewed: bool) {
        if !self.view().turns.senders(source).is_empty() {
            let (incarnation, senders) = (self.view().sources[source].incarnation, self.edit_senders(source));
            if has_renewed { senders[0].incarnation = incarnation } else { senders.clear() }
        }
    }

    fn set_moved_host(&mut self, source: SourceId, from_frame: u64, host: Option<HostId>) {
        let (version, first_frame) = (self.log.next(), self.view().marks.first_frame);
        edit!(self, turns).set_host(version, source, (from_frame, host), first_frame);
    }

    fn edit_senders(&mut self, source: SourceId) -> &mut Vec<Sender> {
        let version = self.log.next();
        edit!(self, turns).edit_senders(version, source)
    }

    /// Tells a successor at once that its predecessor has drained, since its caller waits for acknowledgements.
    pub(in crate::controller) fn announce_drained_turns(&mut self, old: &View) {
        let drained = old.turns.edges().filter(|&(source, _)| !self.log.committed.is_handing_over(source));
        for (source, _) in drained {
            for (link, client) in self.progress.clients().iter() {
                if matches!(&client.report, ClientReport::Source(report) if report.source == source) {
                    self.callers.tell(observed!(self), link);
                }
            }
        }
    }

    /// A new process must not vote, since it does not know how the last one did.
    pub(super) fn unseat(&mut self, node: NodeId) {
        self.change_juries(|jury, _| {
            let mut jury = jury.has_seat(node).then(|| jury.clone())?;
            jury.unseat(node);
            Some(jury)
        });
        self.name_chairs();
    }

    pub(super) fn name_chairs(&mut self) {
        self.change_juries(Jury::with_chair);
    }

    /// `change` returns `None` for a jury that stays as it is.
    fn change_juries(&mut self, change: impl Fn(&Jury, &Roster) -> Option<Jury>) {
        for source in 0..self.view().sources.len() {
            let view = self.view();
            if let Some(jury) = view.sources[source].jury.as_ref().and_then(|it| change(it, &view.roster)) {
                edit!(self, sources)[source].jury = Some(jury);
            }
        }
    }

    /// Counts what silent sources have had acknowledged. They may never say so, and output must not wait for that.
    pub(in crate::controller) fn notice_silences(&mut self) {
        for (source, tokens) in self.ingest.replicated_by_the_silent(observed!(self)) {
            self.progress.acknowledge(source, tokens);
        }
        let Some((question, links)) = self.ingest.question_about_silences(observed!(self)) else { return };
        links.into_iter().for_each(|link| self.callers.send_question(observed!(self), link, &question));
    }

    /// Marks the sources that have trailed the others, with nothing on its way, for as long as the program allows.
    pub(in crate::controller) fn notice_absences(&mut self) {
        if self.view().run.as_ref().is_none_or(|run| run.fill_after.iter().all(Option::is_none)) {
            return;
        }
        let (asked, replicated) = self.ingest.learn_from_inventory_poll(observed!(self)).unzip();
        // The source may never say so itself, and output must not wait for that.
        for (source, tokens) in replicated.into_iter().flatten() {
            self.progress.acknowledge(source, tokens);
        }
        for (source, away) in self.ingest.find_absent(observed!(self), asked) {
            self.mark_absent(source, &format!("it was away for {:.1} s", away.as_secs_f64()));
        }
    }

    fn mark_absent(&mut self, source: SourceId, why: &str) {
        let (entry, Some(run)) = (&self.view().sources[source], &self.log.draft.run) else { return };
        if !entry.is_absent && entry.end.is_none() {
            let (input, range) =
                (&run.graph.inputs[entry.input].name, describe_part(&run.graph, entry.input, &entry.range));
            self.decide(None, format!("zeros stand in for the source of `{input}` {range}, because {why}"));
            edit!(self, sources)[source].is_absent = true;
        }
    }

    pub(in crate::controller) fn declare_absent(&mut self, parts: Vec<AbsentPart>) -> Outcome {
        let found = sources_of_parts(self.observed(), &parts)?;
        for (AbsentPart { input, range, notes }, mut sources) in parts.into_iter().zip(found) {
            if sources.is_empty() {
                edit!(self, sources).push(SourceEntry::new(input, range));
                sources.push(self.view().sources.len() - 1);
            }
            if let (Some([old, new]), &[source]) = (notes, &sources[..])
                && self.view().sources[source].note == old
            {
                edit!(self, sources)[source].note = new;
            }
            sources.into_iter().for_each(|source| self.mark_absent(source, "the operator said so"));
        }
        DONE
    }

    pub(in crate::controller) fn fill(
        &mut self,
        run: RunId,
        source: SourceId,
        incarnation: Incarnation,
        gaps: &[Range<u64>],
    ) -> Outcome {
        check_gaps(self.observed(), run, source, incarnation, gaps)?;
        let graph = self.observed().running().graph.clone();
        let is_full = |controller: &Controller| {
            controller.view().sources.iter().map(|entry| entry.fills.count()).sum::<usize>() + gaps.len()
                > MAX_FILLS
        };
        if is_full(self) {
            let first_frame = self.view().marks.first_frame;
            for entry in edit!(self, sources) {
                entry.fills.forget_before(frame_tokens(&graph, entry.input, first_frame).start);
            }
        }
        if is_full(self) {
            return Err(format!("the input that is still held has {MAX_FILLS} fills already").into());
        }
        edit!(self, sources)[source].fills.extend(gaps);
        DONE
    }

    pub(in crate::controller) fn rejoin(
        &mut self,
        run: RunId,
        source: SourceId,
        incarnation: Incarnation,
        at: u64,
    ) -> Outcome {
        vouched(self.observed(), run, source, incarnation, at)?;
        if at < self.observed().acknowledged(self.observed().current(Some(run))?, source) {
            return Err("a source cannot rejoin among zeros that were acknowledged".into());
        }
        edit!(self, sources)[source].fills.close(at);
        DONE
    }

    /// Begins an inventory poll if one is wanted, and asks the nodes that have yet to answer.
    pub(in crate::controller) fn take_inventory_poll(&mut self) {
        self.update_is_stopping();
        self.ingest.begin_wanted_poll(observed!(self));
        self.ask_nodes();
    }

    /// Makes the view say that the run is stopping for exactly as long as a `stop` needs that. A new leader has no such
    /// request, so it clears what the last one left.
    fn update_is_stopping(&mut self) {
        let is_stopping = self.callers.pending().iter().any(|pending| pending.holds_input);
        if *self.view().is_stopping != is_stopping {
            *edit!(self, is_stopping) = is_stopping;
        }
    }

    fn ask_nodes(&mut self) {
        let Some((question, links)) = self.ingest.due_questions(observed!(self)) else { return };
        links.into_iter().for_each(|link| self.callers.send_question(observed!(self), link, &question));
    }

    pub(in crate::controller) fn hear_inventory_poll(&mut self, link: Link, answer: Answer) {
        let node = self.callers.node_of(link);
        let node = node.filter(|&node| self.membership.detector().link(node) == Some(link));
        if node.is_some_and(|node| self.ingest.hear_answer(node, answer)) {
            self.end_leases();
            self.retry_pending();
            self.callers.release_for_inventory_poll(observed!(self));
        }
    }

    pub(in crate::controller) fn follow(&mut self, link: Link, run: RunId, have: DealCursor, sent: Time) {
        let dealer = self.ingest.dealer().filter(|dealer| dealer.run() == run && self.log.has_term_begun());
        if let Some(dealer) = dealer {
            self.callers.follow_deals(link, dealer, have, sent);
        }
    }

    pub(in crate::controller) fn hear_load(&mut self, link: Link, load: Load) {
        let node = self.callers.node_of(link);
        if let Some(needs_deals) = node.and_then(|node| self.ingest.hear_load(self.now, node, load)) {
            if needs_deals
                && self.log.has_term_begun()
                && let Some(dealer) = self.ingest.dealer()
            {
                self.callers.tell_deals(link, dealer);
            }
            self.deal();
        }
    }

    /// Holds a round, if one is due.
    pub(in crate::controller) fn deal(&mut self) {
        let Some(audience) = self.ingest.hold_round(observed!(self)) else { return };
        if let Some(dealer) = self.ingest.dealer() {
            self.callers.announce_deals(dealer, &audience);
        }
    }
}
