//! A gateway's reports to the controller. The replies have the bounds of the array clock, the slice's progress and its other gateways.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use retune_gateway::{Arrivals, Phase, Progress, REPORT_INTERVAL, SILENCE_TIMEOUT};
use retune_protocol::gateway::{self, Contact, GatewayReply, GatewayReport, Health, Peer};
use retune_protocol::request::{Reply, Request};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, sleep_until};

use super::meter::Meter;
use super::placement::Placement;
use super::post::{Post, is_unanswered};
use super::shared::Shared;
use crate::client::unexpected;
use crate::{Client, Error, Result};

/// One report in so many has the counts.
const REPORTS_PER_HEALTH: usize = 5;
/// The antennas' shares are taken over so many of those, which is five seconds.
const HEALTHS_PER_SHARE: usize = 20;
/// A gateway that is connected, and has been silent for this long, is taken for dead and not for paused.
const DEAD_PEER_TIMEOUT: Duration = Duration::from_secs(60);

pub(super) struct Reporter {
    client: Client,
    placement: Placement,
    /// The fields that are the same in every report.
    template: GatewayReport,
    listening: SocketAddr,
    stretch: u64,
    /// Those of the last reply, and when that came.
    peers: watch::Sender<(Vec<Peer>, Instant)>,
    /// Those of the last reports of health, oldest first.
    arrivals: Mutex<VecDeque<Arrivals>>,
    meter: Arc<Meter>,
}

impl Reporter {
    pub fn new(post: &Post, contact: Contact, listening: SocketAddr) -> Reporter {
        let template = GatewayReport {
            inputs: post.coverage.inputs,
            parts: post.coverage.rectangles(),
            holds_samples: false,
            is_active: false,
            contact,
            clock: None,
            health: None,
        };
        let peers = watch::Sender::new((Vec::new(), Instant::now()));
        Reporter {
            client: post.client.clone(),
            placement: post.placement.clone(),
            template,
            listening,
            stretch: post.settings.stretch,
            peers,
            arrivals: Mutex::default(),
            meter: post.meter.clone(),
        }
    }

    /// The other gateways of the slice that have finished opening.
    pub fn peers(&self) -> Vec<Peer> {
        let (peers, told_at) = &*self.peers.borrow();
        peers.iter().map(|it| Peer { age: it.age + told_at.elapsed(), ..it.clone() }).collect()
    }

    /// The report of a gateway that is still opening, which gives no address. Returns whether no other one runs.
    pub async fn probe(&self) -> Result<(Option<Progress>, bool)> {
        let mut report = self.template.clone();
        report.contact.address.clear();
        let reply = self.exchange(report).await?;
        let is_alone = self.peers().iter().all(|it| !it.is_connected || it.age >= DEAD_PEER_TIMEOUT);
        Ok((self.progress(&reply), is_alone))
    }

    /// Reports for the machine, and gives it the reply.
    pub async fn report(&self, shared: &Shared, has_health: bool) -> Result<Option<Progress>> {
        let health = has_health.then(|| shared.counts()).map(|counts| Health {
            listening: self.listening.to_string(),
            counts: counts.by_name(),
            arrived: self.recent_shares(shared),
            levels: self.meter.levels(Instant::now().into_std()),
            unusable: counts.unusable_senders,
        });
        let (asked_at, report) = shared.change(|machine, now| {
            let (holds_samples, is_active) = (machine.holds_samples(), machine.phase() == Phase::Active);
            let clock = Some(machine.report(now));
            (now, GatewayReport { holds_samples, is_active, clock, health, ..self.template.clone() })
        });
        let reply = self.exchange(report).await?;
        if has_health && let Some(end) = self.input_end() {
            shared.change(|machine, _| machine.handle_input_end(end));
        }
        if let Some(clock) = reply.clock {
            let is_origin_unknown = shared.lock().machine.is_origin_unknown();
            if is_origin_unknown
                && self.placement.is_zero_origin_shared(&self.client.view(), clock.has_started)
            {
                shared.change(|machine, _| machine.handle_origin_shown());
            }
            shared.change(|machine, now| machine.handle_reply(asked_at, now, clock, self.progress(&reply)));
        }
        Ok(self.progress(&reply))
    }

    /// The first position at which the samples or the flags of any slice have been closed.
    fn input_end(&self) -> Option<u64> {
        let view = self.client.view();
        let [samples, flags] = self.template.inputs.map(|input| view.input_end(input));
        Some(samples.min(flags.saturating_mul(self.stretch))).filter(|&end| end < u64::MAX)
    }

    fn recent_shares(&self, shared: &Shared) -> Vec<f32> {
        let (now, mut recent) =
            (shared.lock().machine.arrivals(), self.arrivals.lock().expect("no holder panics"));
        let mut shares = now.shares_since(recent.front().unwrap_or(&now));
        shares.truncate(Health::MAX_ANTENNAS);
        if recent.len() == HEALTHS_PER_SHARE {
            recent.pop_front();
        }
        recent.push_back(now);
        shares
    }

    /// Returns only if a standby is refused, as when the run has ended. An active gateway learns that from its sources.
    pub async fn keep_reporting(&self, shared: &Shared) -> Error {
        let mut count = 0;
        loop {
            let next = Instant::now() + REPORT_INTERVAL;
            count = (count + 1) % REPORTS_PER_HEALTH;
            if let Err(error) = self.report(shared, count == 0).await
                && !is_unanswered(&error)
                && shared.lock().machine.phase() == Phase::Standby
            {
                return error;
            }
            sleep_until(next).await;
        }
    }

    /// Until the controller has heard from both our sources, a gateway that starts after us would take us for dead.
    /// There is no `shared` while the gateway opens.
    pub async fn await_live(&self, shared: Option<&Shared>) -> Result<()> {
        let deadline = Instant::now() + SILENCE_TIMEOUT;
        loop {
            let progress = match shared {
                Some(shared) => self.report(shared, false).await?,
                None => self.probe().await?.0,
            };
            if progress.is_some_and(|it| it.is_live()) || Instant::now() >= deadline {
                return Ok(());
            }
            sleep(REPORT_INTERVAL / 5).await;
        }
    }

    async fn exchange(&self, report: GatewayReport) -> Result<GatewayReply> {
        match self.client.request(Request::Gateway(Box::new(report))).await? {
            Reply::Gateway(reply) => {
                let peers = reply.peers.iter().filter(|it| !it.contact.address.is_empty());
                self.peers.send_replace((peers.cloned().collect(), Instant::now()));
                Ok(*reply)
            }
            other => Err(unexpected(other)),
        }
    }

    fn progress(&self, reply: &GatewayReply) -> Option<Progress> {
        reply.progress.map(|gateway::Progress { samples, flags, can_store }| Progress {
            acknowledged: samples.acknowledged,
            flagged: flags.acknowledged.saturating_mul(self.stretch),
            silence: samples.silence.zip(flags.silence).map(|(one, other)| one.max(other)),
            is_absent: samples.is_absent || flags.is_absent,
            has_ended: samples.has_ended,
            can_store,
        })
    }
}
