//! Answers suppliers' reports with the slices that they are to take up. [`policy`] has the rule.

mod care;
mod policy;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::time::Duration;

use retune_graph::{Rectangle, Shape};

pub(super) use self::policy::PATIENCE;
use self::policy::{Cause, Claim, Ground, Move, Policy, Reading, SupplierId};
use super::Ingest;
use super::dealer::Dealer;
use super::sources::{check_part, find_source};
use crate::Time;
use crate::controller::observed::Observed;
use crate::limits::{MAX_OFFERED_SLICES, MAX_SUPPLIERS};
use crate::model::block::SourceId;
use crate::model::frames::{frame_of, input_shape, is_covered};
use crate::model::resolved_view::ResolvedRun;
use crate::model::view::HostId;
use crate::settings::heartbeat_interval;
use crate::wire::report::ClientReport;
use crate::wire::request::RequestError;
use crate::wire::status::{SupplierStatus, describe_part};
use crate::wire::supply::{Order, OrderId, SupplierReply, SupplierReport, Takeover};

/// A supplier is forgotten this long after its last report.
const LIFETIME: Duration = Duration::from_secs(10);

/// It lasts for one run and one term of leadership.
#[derive(Default)]
pub struct Supply {
    offers: BTreeMap<(usize, SupplierId), Offer>,
    /// For each input that has had a supplier.
    policies: BTreeMap<usize, Policy>,
}

struct Offer {
    host: String,
    reach: Vec<Rectangle>,
    heard: Time,
}

/// The cluster as the policy of one input sees it.
struct InputGround<'a> {
    seen: Observed<'a>,
    input: usize,
    shape: &'a Shape,
    offers: &'a BTreeMap<(usize, SupplierId), Offer>,
    /// See [`fed_slices`].
    fed: &'a BTreeMap<SourceId, bool>,
    dealer: Option<&'a Dealer>,
}

fn is_within(reach: &[Rectangle], slice: &Rectangle, shape: &Shape) -> bool {
    reach.iter().any(|it| it.overlaps(slice) && it.region(shape).contains(&slice.region(shape)))
}

impl Ground for InputGround<'_> {
    fn open_slices(&self) -> impl Iterator<Item = SourceId> {
        let sources = self.seen.view().sources.iter().enumerate();
        sources.filter(|(_, it)| it.input == self.input && it.end.is_none()).map(|(source, _)| source)
    }

    fn width(&self, slice: SourceId) -> usize {
        self.seen.view().sources[slice].range.elements(self.shape)
    }

    fn is_fed(&self, slice: SourceId) -> bool {
        self.fed.contains_key(&slice)
    }

    fn is_idle(&self, slice: SourceId) -> bool {
        self.fed.get(&slice) == Some(&false)
    }

    fn is_handing_over(&self, slice: SourceId) -> bool {
        self.seen.view().is_handing_over(slice)
    }

    fn acknowledged(&self, slice: SourceId) -> u64 {
        self.seen.acknowledged(self.seen.running(), slice)
    }

    fn all_acknowledged(&self) -> impl Iterator<Item = u64> {
        let (view, end) = (self.seen.view(), self.seen.view().input_end(self.input));
        let slices = view.sources.iter().enumerate().filter(|(_, it)| it.input == self.input);
        slices.map(move |(slice, _)| self.acknowledged(slice).min(end))
    }

    fn is_absent(&self, slice: SourceId) -> bool {
        self.seen.view().sources[slice].is_absent
    }

    fn ends_in_zeros(&self, slice: SourceId) -> bool {
        self.acknowledged(slice) <= self.seen.view().sources[slice].fills.end()
    }

    fn fill_after(&self) -> Option<Duration> {
        *self.seen.view().run.as_ref()?.fill_after.get(self.input)?
    }

    fn limit(&self) -> u64 {
        let view = self.seen.view();
        self.seen.running().graph.input_before(self.input, view.marks.limit).min(view.input_end(self.input))
    }

    fn lag(&self, slice: SourceId) -> Duration {
        let frame = frame_of(&self.seen.running().graph, self.input, self.acknowledged(slice));
        self.dealer.map_or(Duration::ZERO, |dealer| dealer.age(self.seen.now, frame))
    }

    fn reaches(&self, supplier: SupplierId, slice: SourceId) -> bool {
        let reach = &self.offers[&(self.input, supplier)].reach;
        is_within(reach, &self.seen.view().sources[slice].range, self.shape)
    }

    fn fitness(&self, host: HostId) -> Option<f64> {
        let nodes = self.seen.log.draft.homes.on(host).iter();
        let serving = nodes.filter(|&&node| self.seen.view().roster.serves(node));
        serving.filter_map(|&node| self.dealer?.fitness(node)).reduce(f64::min)
    }
}

impl Ingest {
    pub fn supply(&self) -> &Supply {
        &self.supply
    }

    /// `arrived` is when the report came, which may be a while ago.
    pub fn hear_supplier(
        &mut self,
        seen: Observed,
        arrived: Time,
        report: SupplierReport,
    ) -> Result<SupplierReply, RequestError> {
        let SupplierReport { id, input, host, reach, first, sending, awaited, is_ready } = report;
        let (graph, sources) = (&seen.current(None)?.graph, &seen.view().sources);
        if reach.is_empty() {
            return Err("a supplier must reach some part of its input".into());
        }
        reach.iter().try_for_each(|part| check_part(graph, input, part))?;
        let shape = input_shape(graph, input);
        let mut orders = Vec::new();
        for slice in first {
            let is_new = find_source(seen, input, &slice)?.is_none();
            if !is_within(&reach, &slice, shape) {
                let part = describe_part(graph, input, &slice);
                return Err(format!("a supplier cannot begin with {part}, which is beyond its reach").into());
            }
            orders.extend(is_new.then_some(Order { id: OrderId::FIRST, slice, takeover: Takeover::AtOnce }));
        }
        let open = sources.iter().enumerate().filter(|(_, it)| it.input == input && it.end.is_none());
        let by_range = HashMap::<_, _>::from_iter(open.map(|(source, it)| (&it.range, source)));
        let mut awaited = Vec::from_iter(awaited.iter().filter_map(|it| by_range.get(it).copied()));
        awaited.sort_unstable();
        let mut reading = Reading { host: HostId::of(&host), is_ready, claims: Vec::new(), awaited };
        for it in sending {
            let age =
                |frame| self.dealer.as_ref().map_or(Duration::ZERO, |dealer| dealer.age(arrived, frame));
            let (source, lateness) = (by_range.get(&it.slice).copied(), it.stored_frames.map(age));
            reading.claims.extend(source.map(|slice| Claim { slice, order: it.order, lateness }));
        }
        let Supply { offers, policies } = &mut self.supply;
        if offers.len() >= MAX_SUPPLIERS && !offers.contains_key(&(input, id)) {
            return Ok(SupplierReply { is_turned_away: true, ..SupplierReply::default() });
        }
        let has_ended =
            !by_range.keys().any(|it| is_within(&reach, it, shape)) && is_covered(graph, sources, input);
        offers.insert((input, id), Offer { host, reach, heard: seen.now });
        let policy = policies.entry(input).or_default();
        policy.hear(seen.now, id, reading);
        let order = |it: &Move| Order {
            id: it.order(),
            slice: sources[it.slice].range.clone(),
            takeover: it.takeover(),
        };
        orders.extend(policy.orders(id).map(order));
        orders.truncate(MAX_OFFERED_SLICES);
        Ok(SupplierReply { orders, has_ended, is_turned_away: false })
    }

    /// Call with every tick.
    pub fn place_slices(&mut self, seen: Observed) {
        let Supply { offers, policies } = &mut self.supply;
        let Some(run) = seen.log.draft.run.as_ref().filter(|_| !policies.is_empty()) else { return };
        for ((input, id), _) in offers.extract_if(.., |_, offer| seen.now >= offer.heard + LIFETIME) {
            policies.entry(input).or_default().forget(id);
        }
        let (fed, dealer) = (&fed_slices(seen, run), self.dealer.as_ref());
        for (&input, policy) in policies {
            let shape = input_shape(&run.graph, input);
            let ground = InputGround { seen, input, shape, offers, fed, dealer };
            for Move { slice, cause, to, .. } in policy.decide(seen.now, &ground) {
                let host = |id| offers[&(input, id)].host.as_str();
                let part = describe_part(&run.graph, input, &seen.view().sources[slice].range);
                match cause {
                    Cause::Relief(from) => {
                        tracing::info!(part, from = host(from), to = host(to), "moving a slice")
                    }
                    _ => {
                        tracing::warn!(part, to = host(to), ?cause, "moving a slice, and fencing its source")
                    }
                }
            }
        }
    }
}

/// The slices whose own source has lately reported, each with whether that is busy. A filler does not count.
fn fed_slices(seen: Observed, run: &ResolvedRun) -> BTreeMap<SourceId, bool> {
    let (view, timeout) = (seen.view(), 2 * heartbeat_interval(seen.view().roster.0.len()));
    let heard = seen.progress.clients().values().filter(|client| seen.now < client.heard + timeout);
    let fed = heard.filter_map(|client| {
        let ClientReport::Source(report) = &client.report else { return None };
        view.sources.get(report.source).filter(|it| report.run == run.id && !it.is_absent)?;
        view.is_sent_by(report.source, report.incarnation, report.secret)
            .then_some((report.source, report.is_busy))
    });
    fed.collect()
}

impl Supply {
    /// See [`Policy::doubted`].
    pub(super) fn doubted(&self, now: Time) -> BTreeSet<SourceId> {
        self.policies.values().flat_map(|policy| policy.doubted(now)).collect()
    }

    pub fn moves(&self) -> u64 {
        self.policies.values().map(Policy::moves).sum()
    }

    pub fn status(&self, now: Time, run: &ResolvedRun) -> Vec<SupplierStatus> {
        let described = self.offers.iter().filter_map(|(&(input, id), offer)| {
            let (sources, excess) = self.policies.get(&input)?.standing(now, id)?;
            let (input, host) = (run.graph.inputs.get(input)?.name.clone(), offer.host.clone());
            Some(SupplierStatus { input, host, sources, late_seconds: excess.as_secs_f64() })
        });
        described.collect()
    }
}
