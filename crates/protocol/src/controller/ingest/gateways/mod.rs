//! Answers the reports of SPEAD gateways with the array's clock, their sources' progress and each other's addresses.

mod levels;
mod registry;

pub(super) use self::registry::Gateways;
use super::Ingest;
use super::sources::find_source;
use crate::Link;
use crate::controller::observed::Observed;
use crate::controller::progress::reports::Client;
use crate::model::block::SourceId;
use crate::model::frames::input_width;
use crate::model::resolved_view::ResolvedRun;
use crate::wire::gateway::{GatewayReply, GatewayReport, Progress, SourceProgress};
use crate::wire::report::ClientReport;
use crate::wire::request::RequestError;

impl Ingest {
    pub fn gateways(&self) -> &Gateways {
        &self.gateways
    }

    pub fn hear_gateway(
        &mut self,
        seen: Observed,
        link: Link,
        report: GatewayReport,
    ) -> Result<GatewayReply, RequestError> {
        let [samples, flags] =
            [0, 1].map(|which| find_source(seen, report.inputs[which], &report.parts[which]));
        let (samples, flags) = (samples?, flags?);
        let run = seen.current(None)?;
        let mut progress =
            samples.zip(flags).map(|(samples, flags)| slice_progress(seen, run, [samples, flags]));
        let array = (report.inputs[0], input_width(&run.graph, report.inputs[0]));
        let (now, ingested) = (seen.now, seen.view().marks.ingested.0);
        if report.holds_samples {
            samples.into_iter().chain(flags).for_each(|source| self.absences.excuse(now, source));
        }
        let gateways = &mut self.gateways;
        let clock =
            report.clock.as_ref().map(|votes| gateways.vote(now, array, &report.parts[0], votes, ingested));
        let (id, peers) = (report.contact.id, gateways.register(now, link, report));
        // A source that the leader has fenced is to be opened again at once, but by one gateway, or each would fence the other.
        if let Some((progress, samples)) = progress.as_mut().zip(samples) {
            let is_chosen = peers.iter().all(|it| !it.is_connected || it.contact.id > id);
            progress.samples.is_absent |= is_chosen && !seen.view().sources[samples].has_opener();
        }
        Ok(GatewayReply { clock, progress, peers })
    }
}

fn slice_progress(seen: Observed, run: &ResolvedRun, sources: [SourceId; 2]) -> Progress {
    let view = seen.view();
    let [samples, flags] = sources.map(|source| source_progress(seen, run, source));
    let has_room = |it: SourceProgress| it.acknowledged < run.graph.input_before(it.input, view.marks.limit);
    let are_nodes_sound = view.roster.in_doubt().next().is_none()
        && view.roster.alive().all(|node| !seen.membership.detector().has_missed_a_heartbeat(seen.now, node));
    Progress { samples, flags, can_store: are_nodes_sound && has_room(samples) && has_room(flags) }
}

fn source_progress(seen: Observed, run: &ResolvedRun, source: SourceId) -> SourceProgress {
    let entry = &seen.view().sources[source];
    // One that is renewing its jury may not have heard its new number yet.
    let is_it = |client: &&Client| {
        matches!(&client.report, ClientReport::Source(report)
                if (report.run, report.source) == (run.id, source)
                    && seen.view().turn_of(source, report.secret).is_some_and(|turn| turn.is_first))
    };
    SourceProgress {
        input: entry.input,
        acknowledged: seen.acknowledged(run, source),
        silence: seen.progress.clients().values().filter(is_it).map(|client| seen.now - client.heard).min(),
        is_absent: entry.is_absent,
        has_ended: entry.end.is_some(),
    }
}
