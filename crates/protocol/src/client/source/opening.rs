//! How an incarnation comes to write: it gets a number, scans what earlier ones left, and adopts that.

use retune_graph::Rectangle;

use super::Source;
use super::filling::Role;
use super::recovery_scan::{Conclusion, RecoveryScan};
use super::writer::{Identity, Writer};
use crate::failure::{Failure, find_endpoint, granted};
use crate::model::frames::{frame_from, input_shape, source_token_bytes};
use crate::model::view::RunId;
use crate::wire::request::{Adoption, Reply, Request};

/// The numbers are those of requests to the controller.
pub(super) enum Phase {
    Opening(Option<u64>),
    Scanning(Identity, RecoveryScan),
    Adopting(u64, Box<Writer>),
    Writing(Box<Writer>),
}

impl Phase {
    pub fn identity(&self) -> Option<&Identity> {
        match self {
            Phase::Opening(_) => None,
            Phase::Scanning(id, _) => Some(id),
            Phase::Adopting(_, writer) | Phase::Writing(writer) => Some(&writer.id),
        }
    }
}

impl Source {
    /// Goes through as many phases as it can. In any of them, it fails once a later incarnation has begun.
    pub(super) fn take_over(&mut self, run: RunId) -> Result<(), Failure> {
        self.open(run)?;
        self.follow_renewal()?;
        // Another client's incarnation must end us at once, since the floor then rises over its tokens, and the writer
        // would take them for ours.
        self.follow_turn()?;
        self.scan()?;
        let Phase::Adopting(request, _) = self.phase else { return Ok(()) };
        let reply = match granted(&mut self.agent, request) {
            // A source that has begun must not fail, and another scan is always safe.
            Err(Failure::OutcomeUnknown) if self.predecessor.is_some() => Some(Reply::ScanAgain),
            reply => reply?,
        };
        if let Some(reply) = reply {
            self.adopted(reply);
        }
        Ok(())
    }

    fn adopted(&mut self, reply: Reply) {
        if matches!(reply, Reply::ScanAgain) {
            self.renew(true);
        } else if let Phase::Adopting(_, mut writer) =
            std::mem::replace(&mut self.phase, Phase::Opening(None))
        {
            if let Some(old) = self.predecessor.take() {
                writer.resume_from(&self.agent, *old);
            }
            writer.until_frame = self.turn.until_frame;
            self.phase = Phase::Writing(writer);
        }
    }

    fn open(&mut self, run: RunId) -> Result<(), Failure> {
        let (agent, Phase::Opening(request)) = (&mut self.agent, &mut self.phase) else { return Ok(()) };
        let graph = agent.resolved.run.as_ref().expect("the run was checked").graph.clone();
        let input = find_endpoint("input", graph.inputs.iter().enumerate(), &self.input)?;
        let range = self.range.clone().unwrap_or_else(|| Rectangle::whole(input_shape(&graph, input)));
        let (secret, needs_jury, host) = (self.secret, !self.is_member, self.host);
        let id = *request.get_or_insert_with(|| {
            agent.request(match self.turn.earliest.map(|token| frame_from(&graph, input, token)) {
                Some(earliest_frame) => {
                    Request::Succeed { run, input, range, earliest_frame, needs_jury, host, secret }
                }
                None => Request::Open { run, input, range, is_filler: self.role != Role::Real, secret },
            })
        });
        let Some(Reply::Opened { source, incarnation }) = granted(agent, id)? else { return Ok(()) };
        let unknown = || Failure::Refused("the controller opened a source that is not in its view".into());
        let token_bytes = source_token_bytes(&graph, agent.view().sources.get(source).ok_or_else(unknown)?);
        let (packing, has_jury) = (self.packing, !self.is_member);
        let id = Identity { run, graph, input, source, incarnation, secret, token_bytes, packing, has_jury };
        if self.turn.earliest.is_some() {
            return self.begin_turn(id);
        }
        (self.phase, self.fenced_at) = (Phase::Scanning(id, RecoveryScan::default()), None);
        Ok(())
    }

    fn scan(&mut self) -> Result<(), Failure> {
        let (agent, Phase::Scanning(id, scan)) = (&mut self.agent, &mut self.phase) else { return Ok(()) };
        let Identity { run, source, incarnation, secret, .. } = *id;
        let is_first = agent.view().sources[source].adoptions.latest().is_none();
        let needed_from = match &self.predecessor {
            Some(old) => old.checked.min(old.replicated),
            None if self.is_resuming => u64::MAX,
            None => 0,
        };
        let found = if is_first { Some(Default::default()) } else { scan.advance(agent, id, needed_from) };
        // A node that trimmed a frame says nothing of it, so our floor must be as new as theirs.
        let is_current = agent.view().marks.first_frame >= scan.first_frame;
        let Some(Conclusion { from_frame, findings, roster, is_partial }) = found.filter(|_| is_current)
        else {
            return Ok(());
        };
        if self.handover.take_is_unread() {
            scan.repeat();
            return Ok(());
        }
        let (writer, found) = Writer::new(id.clone(), from_frame, findings, agent.view())?;
        // Nodes that were given up have acknowledged tokens. A new source is refused for that. One that has begun
        // keeps its buffer, and its recovery scan goes on until they are back or the floor has passed those tokens.
        let acknowledged = agent.view().sources[source].acknowledged;
        if self.predecessor.as_ref().is_some_and(|old| found.extent < old.replicated.max(acknowledged)) {
            return Ok(());
        }
        let is_renewal = self.predecessor.is_some();
        let adoption =
            Adoption { found, roster, is_partial, is_renewal, needs_jury: id.has_jury, host: self.host };
        let request = agent.request(Request::Adopt { run, source, incarnation, adoption, secret });
        self.phase = Phase::Adopting(request, Box::new(writer));
        Ok(())
    }
}
