//! The senders whose recent packets could not be used, each with the cause and the cure.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::net::SocketAddr;
use std::time::Duration;

use retune_formats::spead::{Arrival, Refusal};
use retune_gateway::Cause;
use retune_protocol::gateway::UnusableSender;

/// This and [`LIFETIME`] also bound how fast the log grows.
const MAX_ENTRIES: usize = 16;
/// How long a sender stays listed after its last such packet.
const LIFETIME: Duration = Duration::from_secs(10);
/// A few strays do not make a sender unusable. It is listed once they have kept coming for this long, or are this many.
const MAX_STRAY_SPELL: Duration = Duration::from_millis(400);
const MAX_STRAYS: u64 = 16;

/// A sender has an entry for each cure that it needs.
#[derive(Default)]
pub(super) struct UnusableSenders(BTreeMap<(SocketAddr, &'static str), Entry>);

struct Entry {
    report: UnusableSender,
    since: Duration,
    heard_at: Duration,
    is_listed: bool,
}

impl Entry {
    fn is_recent(&self, now: Duration) -> bool {
        now < self.heard_at + if self.is_listed { LIFETIME } else { MAX_STRAY_SPELL }
    }
}

impl UnusableSenders {
    /// If other packets of that sender have had a place in the stream, `silence` is how long ago the last did.
    pub fn note_refusal(&mut self, arrival: Arrival, refusal: &Refusal, silence: Option<Duration>) {
        let is_digitiser = silence.is_some();
        let (may_be_stray, warning) = match refusal {
            // A digitiser may send other news beside its samples.
            Refusal::UnknownItems(_) | Refusal::OtherLayout(..)
                if silence.is_some_and(|it| it < MAX_STRAY_SPELL) =>
            {
                return;
            }
            Refusal::UnknownItems(_)
            | Refusal::OtherLayout(..)
            | Refusal::Misfit(_)
            | Refusal::Malformed
            | Refusal::NotVdif
            | Refusal::Invalid => (is_digitiser, ""),
            Refusal::Misdescribed(_) if is_digitiser => {
                (false, ", so its earlier samples may have been misread")
            }
            _ => (false, ""),
        };
        self.note(arrival, may_be_stray, format_args!("{refusal}{warning}"), refusal.cure());
    }

    /// Strangers get only half of the entries, so that they cannot hide a digitiser's trouble.
    pub fn note_foreign(&mut self, arrival: Arrival) {
        let cure =
            "if it is a digitiser, add it to --senders; beyond loopback, the gateway also needs credentials";
        self.0.retain(|_, it| it.is_recent(arrival.time));
        if self.0.len() < MAX_ENTRIES / 2 || self.0.contains_key(&(arrival.sender, cure)) {
            self.note(arrival, false, "its address may not send to this gateway", cure);
        }
    }

    pub fn note_salvage(&mut self, arrival: Arrival, cause: Cause, antenna: usize) {
        let (problem, cure) = match cause {
            Cause::Late | Cause::Behind => {
                ("come after their place has closed", "check its clock, --origin and --wait")
            }
            Cause::Early => {
                ("are stamped ahead of the array's clock", "check its clock, and the program's sample_rate")
            }
            Cause::Conflicting => {
                ("differ from others for the same time", "check that no two senders name the same antenna")
            }
            _ => return,
        };
        self.note(arrival, true, format_args!("its samples of antenna {antenna} {problem}"), cure);
    }

    pub fn note_undescribed(&mut self, arrival: Arrival) {
        let cure = "start the gateway with --layout plain if that is its layout, or have it send descriptors; \
                    `retune dump --salvage FOLDER --layout plain` recovers what it has sent meanwhile";
        self.note(arrival, false, "no descriptors of its samples have come, and no --layout is given", cure);
    }

    pub fn note_held_back(&mut self, arrival: Arrival, antenna: usize) {
        let problem = "wait for the array's clock, on which no majority of the antennas has agreed";
        let cure = "start more than half of the digitisers, and check their clocks, --origin and sample_rate";
        self.note(arrival, true, format_args!("its samples of antenna {antenna} {problem}"), cure);
    }

    fn note(&mut self, arrival: Arrival, may_be_stray: bool, cause: impl Display, cure: &'static str) {
        let Arrival { sender, time } = arrival;
        self.0.retain(|_, it| it.is_recent(time));
        if self.0.len() >= MAX_ENTRIES && !self.0.contains_key(&(sender, cure)) {
            return;
        }
        let entry = self.0.entry((sender, cure)).or_insert_with(|| {
            let (sender, cause, cure) = (sender.to_string(), cause.to_string(), cure.into());
            let report = UnusableSender { sender, cause, cure, packets: 0 };
            Entry { report, since: time, heard_at: time, is_listed: false }
        });
        entry.report.packets += 1;
        entry.heard_at = time;
        let is_stray =
            may_be_stray && time < entry.since + MAX_STRAY_SPELL && entry.report.packets < MAX_STRAYS;
        if !entry.is_listed && !is_stray {
            entry.is_listed = true;
            tracing::warn!("cannot use packets from {sender}: {cause}; {cure}");
        }
    }

    pub fn list(&self, now: Duration) -> Vec<UnusableSender> {
        self.0.values().filter(|it| it.is_listed && it.is_recent(now)).map(|it| it.report.clone()).collect()
    }
}
