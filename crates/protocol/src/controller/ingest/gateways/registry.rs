//! The gateways that have reported to this leader, and the votes for the array's clock of each input that they feed.

use std::collections::BTreeMap;
use std::time::Duration;

use retune_array_clock::{self as clock, ArrayClock};
use retune_graph::{Graph, Rectangle};
use retune_rights::limits::{MAX_GATEWAY_PEERS, MAX_GATEWAYS};

use crate::wire::gateway::{Contact, GatewayReport, Health, Peer};
use crate::wire::status::{GatewayStatus, OtherAxes};
use crate::{Link, Time};

/// A gateway whose connection has closed is forgotten this long after its last report.
const LIFETIME: Duration = Duration::from_secs(60);

/// The shares of so many antennas take no more room in a status than one unusable sender may.
const ANTENNAS_PER_SENDER: usize = 256;
/// The levels of so many feeds take about a quarter of that.
const FEEDS_PER_SENDER: usize = 16;

/// It lasts for one run and one term of leadership. A new leader learns all of it again from the next reports.
#[derive(Default)]
pub struct Gateways {
    entries: BTreeMap<(SliceId, u64), Entry>,
    clocks: BTreeMap<usize, ArrayClock>,
}

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
struct SliceId {
    inputs: [usize; 2],
    /// Of the samples, along each axis up to the last that is cut.
    ranges: Vec<(usize, usize)>,
}

/// What one gateway last said.
struct Entry {
    part: Rectangle,
    contact: Contact,
    is_active: bool,
    health: Option<Health>,
    heard_at: Time,
    /// `None` once its connection has closed.
    link: Option<Link>,
}

impl Entry {
    fn has_expired(&self, now: Time) -> bool {
        self.link.is_none() && now >= self.heard_at + LIFETIME
    }
}

impl Gateways {
    /// Keeps a report, and returns the other gateways of its slice.
    pub fn register(&mut self, now: Time, link: Link, report: GatewayReport) -> Vec<Peer> {
        let GatewayReport { inputs, parts: [part, _], is_active, contact, health, .. } = report;
        let slice = SliceId { inputs, ranges: part.ranges().map(|it| (it.start, it.end)).collect() };
        let key = (slice.clone(), contact.id);
        let previous = self.entries.remove(&key);
        if previous.is_none() {
            self.make_room(now);
        }
        let peers = self.peers(now, slice);
        let health = health.or(previous.and_then(|entry| entry.health));
        self.entries.insert(key, Entry { part, contact, is_active, health, heard_at: now, link: Some(link) });
        peers
    }

    /// In a full table, the gateway that has been silent for longest gives way.
    fn make_room(&mut self, now: Time) {
        self.entries.retain(|_, entry| !entry.has_expired(now));
        if self.entries.len() >= MAX_GATEWAYS
            && let Some((oldest, _)) = self.entries.iter().min_by_key(|(_, entry)| entry.heard_at)
        {
            self.entries.remove(&oldest.clone());
        }
    }

    fn peers(&self, now: Time, slice: SliceId) -> Vec<Peer> {
        let entries = self.entries.range((slice.clone(), 0)..=(slice, u64::MAX)).map(|(_, entry)| entry);
        let mut entries: Vec<&Entry> = entries.filter(|entry| !entry.has_expired(now)).collect();
        entries.sort_by_key(|entry| now - entry.heard_at);
        let peers = entries.into_iter().take(MAX_GATEWAY_PEERS).map(|entry| Peer {
            contact: entry.contact.clone(),
            is_active: entry.is_active,
            age: now - entry.heard_at,
            is_connected: entry.link.is_some(),
        });
        peers.collect()
    }

    /// Counts a gateway's votes for the clock of `input`, which has `antennas` in all, and returns what all votes demand.
    pub fn vote(
        &mut self,
        now: Time,
        (input, antennas): (usize, usize),
        part: &Rectangle,
        report: &clock::Report,
        ingested: u64,
    ) -> clock::Reply {
        let band = Vec::from_iter(part.ranges().skip(1).map(|it| it.start));
        self.clocks
            .entry(input)
            .or_insert_with(|| ArrayClock::new(antennas))
            .exchange(now, &band, report, ingested)
    }

    /// Describes the gateways that are connected. They share one allowance of senders, so that a status stays small.
    pub fn status(&self, now: Time, graph: &Graph) -> Vec<GatewayStatus> {
        let senders_each = MAX_GATEWAYS / self.entries.len().max(1);
        let feeds_each = FEEDS_PER_SENDER * senders_each;
        let connected = self.entries.iter().filter(|(_, entry)| entry.link.is_some());
        let described = connected.filter_map(|((slice, _), entry)| {
            let health = entry.health.as_ref()?;
            Some(GatewayStatus {
                input: graph.inputs.get(slice.inputs[0])?.name.clone(),
                range: slice.ranges[0],
                other_axes: OtherAxes::of(graph, slice.inputs[0], &entry.part),
                arrived: health.arrived.iter().take(ANTENNAS_PER_SENDER * senders_each).copied().collect(),
                levels: health
                    .levels
                    .iter()
                    .take(feeds_each * usize::from(entry.is_active))
                    .copied()
                    .collect(),
                active: entry.is_active,
                listening: health.listening.clone(),
                link: entry.contact.address.clone(),
                report_age_seconds: (now - entry.heard_at).as_secs_f64(),
                counts: health.counts.clone(),
                unusable_senders: health.unusable.iter().take(senders_each).cloned().collect(),
            })
        });
        let mut described = Vec::from_iter(described);
        super::levels::judge(&mut described);
        described
    }

    pub fn lost(&mut self, link: Link) {
        self.entries.values_mut().for_each(|entry| _ = entry.link.take_if(|it| *it == link));
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use super::*;
    use crate::machine::ms;

    fn report(id: u64, antennas: Range<usize>) -> GatewayReport {
        GatewayReport {
            inputs: [0, 1],
            parts: [antennas.clone().into(), antennas.into()],
            holds_samples: false,
            is_active: false,
            contact: Contact { id, address: format!("gateway{id}:7148"), is_member: false },
            clock: None,
            health: None,
        }
    }

    /// Returns each peer's id, age in milliseconds, and whether it is connected.
    fn register(gateways: &mut Gateways, now: u64, report: GatewayReport) -> Vec<(u64, u128, bool)> {
        let peers = gateways.register(ms(now), Link::Caller(report.contact.id), report);
        peers.iter().map(|peer| (peer.contact.id, peer.age.as_millis(), peer.is_connected)).collect()
    }

    #[test]
    fn a_gateway_is_told_of_the_others_of_its_slice_until_a_minute_after_they_have_gone() {
        let mut gateways = Gateways::default();
        register(&mut gateways, 0, report(1, 0..4));
        register(&mut gateways, 10, report(1, 0..4));
        register(&mut gateways, 10, report(2, 4..8));
        register(&mut gateways, 10, GatewayReport { inputs: [2, 3], ..report(3, 0..4) });
        register(&mut gateways, 20, report(4, 0..4));
        gateways.lost(Link::Caller(1));
        assert_eq!(register(&mut gateways, 50, report(5, 0..4)), [(4, 30, true), (1, 40, false)]);
        assert_eq!(register(&mut gateways, 60_020, report(5, 0..4)), [(4, 60_000, true)]);
    }

    #[test]
    fn a_flood_of_new_ids_is_bounded_and_displaces_no_gateway_that_keeps_reporting() {
        let mut gateways = Gateways::default();
        register(&mut gateways, 0, GatewayReport { health: Some(Health::default()), ..report(0, 0..4) });
        for id in 1..2 * MAX_GATEWAYS as u64 {
            assert!(register(&mut gateways, id, report(id, 4..8)).len() <= MAX_GATEWAY_PEERS);
            register(&mut gateways, id, report(0, 0..4));
        }
        assert_eq!(gateways.entries.len(), MAX_GATEWAYS);
        assert!(gateways.entries.values().any(|entry| entry.health.is_some()));
    }
}
