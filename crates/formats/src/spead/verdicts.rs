//! Which senders are refused for their descriptors, in a form that gateways can pass on and save.
//!
//! Many senders describe their items only once, so a gateway that missed that would misread them. Each sender's
//! verdict is a last-writer-wins register. A sender that has never been refused has none.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{Ipv4Addr, SocketAddr};
use std::ops::RangeInclusive;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::Arrival;
use super::descriptor::{Description, Fault};

const MAX_ANTENNAS: usize = 256;
/// Between two gateways' times of one packet. If it is more, the only cost is that open samples are salvaged.
const MAX_SKEW_MICROS: u64 = 50_000;

/// The last that is known of a sender whose descriptors have contradicted the input.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Verdict {
    sender: SocketAddr,
    /// A hybrid logical clock, in microseconds. The time of day only orders verdicts made in ignorance of each other.
    version: u64,
    /// It is `None` once the sender has sent sound descriptors.
    fault: Option<Fault>,
    /// What its refused packets have named. A gateway to which it sends from another port knows it by these.
    antennas: BTreeSet<u64>,
}

pub(super) struct Verdicts {
    /// The Unix time from which arrivals count.
    epoch: Duration,
    table: BTreeMap<SocketAddr, Entry>,
    /// The ends of refusals that others have told of, and when. They do not hold for packets that had arrived by then.
    pending: BTreeMap<SocketAddr, (Duration, Verdict)>,
    /// Whether this gateway has refused a sender since it was last asked.
    pub has_refused: bool,
}

struct Entry {
    verdict: Verdict,
    /// When another gateway last changed the fault. Only descriptors that arrive later can change it again.
    told_at: Duration,
    /// The antennas that this gateway has added. Each is added once, so that two senders cannot make it flap.
    added: BTreeSet<u64>,
}

impl Verdict {
    /// The most that a decoder keeps, which is more than two senders for each of 512 antennas.
    pub const MAX_COUNT: usize = 1280;

    /// It rises with each change, and is about the Unix time of that in microseconds.
    pub fn version(&self) -> u64 {
        self.version
    }

    /// One on a thread of VDIF, which has no socket of its own. The number of its feed takes the place of the port.
    pub(crate) fn of_feed(
        feed: u16,
        fault: Option<Fault>,
        last: Option<&Verdict>,
        unix_time: Duration,
    ) -> Verdict {
        let (sender, version) = ((Ipv4Addr::UNSPECIFIED, feed).into(), last.map_or(0, Verdict::version));
        let mut verdict = Verdict { sender, version, fault, antennas: BTreeSet::new() };
        verdict.renew(unix_time);
        verdict
    }

    pub(crate) fn sender(&self) -> SocketAddr {
        self.sender
    }

    pub(crate) fn fault(&self) -> Option<&Fault> {
        self.fault.as_ref()
    }

    /// Whether a decoder could have made it.
    pub fn is_bounded(&self) -> bool {
        self.antennas.len() <= MAX_ANTENNAS && self.fault.as_ref().is_none_or(Fault::is_bounded)
    }

    fn renew(&mut self, unix_time: Duration) {
        self.version = self.version.saturating_add(1).max(unix_time.as_micros() as u64);
    }
}

impl Verdicts {
    pub fn new(epoch: Duration) -> Verdicts {
        Verdicts { epoch, table: BTreeMap::new(), pending: BTreeMap::new(), has_refused: false }
    }

    pub fn is_empty(&self) -> bool {
        self.table.is_empty()
    }

    /// Whether a refusal may have been pushed out. A full table stays full, and so do those that learn from it.
    pub fn may_have_forgotten(&self) -> bool {
        self.table.len() >= Verdict::MAX_COUNT
    }

    pub fn list(&self) -> Vec<Verdict> {
        self.table.values().map(|it| it.verdict.clone()).collect()
    }

    pub fn fault(&self, sender: SocketAddr) -> Option<&Fault> {
        self.table.get(&sender)?.verdict.fault.as_ref()
    }

    pub fn refused(&self) -> impl Iterator<Item = SocketAddr> {
        self.table.iter().filter(|it| it.1.verdict.fault.is_some()).map(|it| *it.0)
    }

    /// The refused senders of the same host that have named this antenna.
    pub fn siblings(&self, sender: SocketAddr, antenna: u64) -> impl Iterator<Item = (SocketAddr, &Fault)> {
        let verdicts = self.table.range(ports_of(sender)).map(|(_, it)| &it.verdict);
        verdicts
            .filter(move |it| it.antennas.contains(&antenna))
            .filter_map(|it| Some((it.sender, it.fault.as_ref()?)))
    }

    /// Brings a sender's verdict up to date with the descriptors that this gateway has heard for it, which may not
    /// be whole.
    pub fn review(&mut self, Arrival { sender, time }: Arrival, description: &Description, is_whole: bool) {
        let told_at = self.table.get(&sender).map_or(Duration::ZERO, |it| it.told_at);
        let is_news = |fault: &&Fault| description.heard_at(fault.item).is_some_and(|it| it >= told_at);
        let known = self.fault(sender);
        let stands = |it: &&Fault| !is_news(it) || (it.is_unread() && !is_whole);
        let fault = description.faults().find(is_news).or(known.filter(stands));
        if fault != known {
            self.set_fault(Arrival { sender, time }, fault.cloned());
        }
    }

    pub fn set_fault(&mut self, Arrival { sender, time }: Arrival, fault: Option<Fault>) {
        self.has_refused |= fault.is_some();
        let unix_time = self.epoch + time;
        let entry = self.entry(sender);
        entry.verdict.fault = fault;
        entry.verdict.antennas.clear();
        entry.verdict.renew(unix_time);
        entry.added.clear();
    }

    /// Notes the antenna of a refused packet.
    pub fn add_antenna(&mut self, sender: SocketAddr, antenna: u64) {
        if let Some(Entry { verdict, added, .. }) = self.table.get_mut(&sender)
            && added.len().max(verdict.antennas.len()) < MAX_ANTENNAS
            && added.insert(antenna)
            && verdict.antennas.insert(antenna)
        {
            // This is no news of the descriptors, so it must not outrank a verdict that is.
            verdict.renew(Duration::ZERO);
        }
    }

    /// Notes that the host has a usable sender of this antenna, so that the antenna no longer identifies a refused one.
    pub fn remove_antenna(&mut self, sender: SocketAddr, antenna: u64) {
        for (_, Entry { verdict, .. }) in self.table.range_mut(ports_of(sender)) {
            if verdict.antennas.remove(&antenna) {
                verdict.renew(Duration::ZERO);
            }
        }
    }

    /// Takes another gateway's verdict. A refusal holds at once, and its end waits for [`Verdicts::end_refusals`].
    pub fn learn(&mut self, now: Duration, verdict: &Verdict) {
        if !self.is_newer(verdict) {
            return;
        }
        if verdict.fault.is_some() {
            self.adopt(now, verdict.clone());
        } else if self.pending.len() < Verdict::MAX_COUNT {
            self.pending.entry(verdict.sender).or_insert((now, verdict.clone()));
        }
    }

    /// Returns the senders whose refusals end by others' word, now that all packets before `decoded_until` are decoded.
    pub fn end_refusals(&mut self, decoded_until: Duration) -> Vec<SocketAddr> {
        let mut due =
            Vec::from_iter(self.pending.extract_if(.., |_, (told_at, _)| *told_at <= decoded_until));
        due.retain(|(_, (_, verdict))| self.is_newer(verdict));
        let senders = due.iter().map(|(sender, _)| *sender).collect();
        due.into_iter().for_each(|(_, (told_at, verdict))| self.adopt(told_at, verdict));
        senders
    }

    /// Whether another gateway's refusal is so much older than ours that the two cannot have heard the same packet.
    pub fn is_refused_later(&self, verdict: &Verdict) -> bool {
        let ours = self.table.get(&verdict.sender).map(|it| &it.verdict).filter(|it| it.fault.is_some());
        verdict.fault.is_some()
            && ours.is_some_and(|it| it.version > verdict.version.saturating_add(MAX_SKEW_MICROS))
    }

    /// How long before or after an arrival here the packet came that caused a verdict.
    pub fn time_between(&self, verdict: &Verdict, time: Duration) -> Duration {
        Duration::from_micros(verdict.version).abs_diff(self.epoch + time)
    }

    fn is_newer(&self, verdict: &Verdict) -> bool {
        self.table.get(&verdict.sender).is_none_or(|it| *verdict > it.verdict)
    }

    fn adopt(&mut self, told_at: Duration, verdict: Verdict) {
        let entry = self.entry(verdict.sender);
        if entry.verdict.fault != verdict.fault {
            entry.told_at = told_at;
            entry.added.clear();
        }
        entry.verdict = verdict;
    }

    /// In a full table, the oldest verdict gives way, and one that refuses nothing does so first.
    fn entry(&mut self, sender: SocketAddr) -> &mut Entry {
        if self.table.len() >= Verdict::MAX_COUNT && !self.table.contains_key(&sender) {
            let verdicts = self.table.values().map(|it| &it.verdict);
            let oldest = verdicts.min_by_key(|it| (it.fault.is_some(), it.version)).map(|it| it.sender);
            self.table.retain(|sender, _| Some(*sender) != oldest);
        }
        self.table.entry(sender).or_insert_with(|| Entry {
            verdict: Verdict { sender, version: 0, fault: None, antennas: BTreeSet::new() },
            told_at: Duration::ZERO,
            added: BTreeSet::new(),
        })
    }
}

/// All the addresses of a sender's host.
fn ports_of(sender: SocketAddr) -> RangeInclusive<SocketAddr> {
    SocketAddr::new(sender.ip(), 0)..=SocketAddr::new(sender.ip(), u16::MAX)
}
