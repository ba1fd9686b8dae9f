//! A gateway's [`Pool`], and the work that keeps it up to date in either role.

use std::convert::Infallible;
use std::time::Duration;

use retune_formats::spead::Settled;
use retune_protocol::view::SourceEntry;
use tokio::sync::{mpsc, watch};
use tokio::time::{Instant, sleep};

use super::following::probe_other;
use super::pool::Pool;
use super::standby::PROBE_INTERVAL;
use super::{Monitor, Post, Progress};
use crate::Result;

pub(super) struct SharedPool(watch::Sender<Pool>);

impl SharedPool {
    pub fn new(pool: Pool) -> SharedPool {
        SharedPool(watch::Sender::new(pool))
    }

    pub fn look<T>(&self, look: impl FnOnce(&Pool) -> T) -> T {
        look(&self.0.borrow())
    }

    pub fn change(&self, change: impl FnOnce(&mut Pool)) {
        self.0.send_modify(change);
    }

    /// Tries `attempt` after each change until it gives something.
    pub async fn until<T>(&self, mut attempt: impl FnMut(&Pool) -> Option<T>) -> T {
        let mut changes = self.0.subscribe();
        loop {
            if let Some(result) = self.look(&mut attempt) {
                return result;
            }
            changes.changed().await.expect("we are the sender");
        }
    }

    /// The outcome of each probe goes to `probes`, if there is room for it.
    pub async fn maintain(
        &self,
        post: &Post,
        settled: mpsc::Receiver<Settled>,
        monitor: &Monitor,
        probes: mpsc::Sender<Result<Option<Progress>>>,
    ) -> Infallible {
        tokio::join!(
            self.keep_time(monitor),
            self.receive(settled),
            self.exchange_notices(post, monitor, probes),
            self.watch_other_slices(post)
        )
        .0
    }

    async fn keep_time(&self, monitor: &Monitor) -> Infallible {
        const STEP: Duration = Duration::from_millis(10);
        let mut last = Instant::now();
        loop {
            sleep(STEP).await;
            // A pause of this process is not held against the other gateways.
            let step = std::mem::replace(&mut last, Instant::now()).elapsed().min(2 * PROBE_INTERVAL);
            self.change(|pool| {
                pool.advance(step);
                (pool.hearing, pool.is_stopping) = (monitor.hearing(), monitor.was_stopped());
            });
        }
    }

    async fn receive(&self, mut settled: mpsc::Receiver<Settled>) {
        while !self.look(Pool::has_ended) {
            self.until(|pool| pool.backlog.has_room().then_some(())).await;
            let piece = settled.recv().await;
            self.change(|pool| pool.receive(piece));
        }
    }

    /// The cluster frees no room while it waits for us. So the buffers of other slices fill too, those of other inputs
    /// among them, and they may be smaller than ours.
    async fn watch_other_slices(&self, post: &Post) {
        loop {
            sleep(2 * PROBE_INTERVAL).await;
            if !self.look(Pool::may_crowd_others) {
                continue;
            }
            let view = post.client.view();
            let is_other =
                |it: &&SourceEntry| it.input != post.inputs[0].0 || it.range != post.settings.antennas;
            for source in view.sources.iter().filter(is_other) {
                if let Some(probe) = probe_other(&post.client, source).await {
                    self.change(|pool| pool.read_other_slice(&probe.notices, source.range.len()));
                }
            }
        }
    }

    async fn exchange_notices(
        &self,
        post: &Post,
        monitor: &Monitor,
        probes: mpsc::Sender<Result<Option<Progress>>>,
    ) {
        loop {
            let notice =
                self.look(|pool| post.notice(pool.backlog.has_real_samples(), pool.relayed_notice()));
            let progress = post.probe(Some(notice)).await.map(|probe| {
                let progress = post.progress(&probe);
                self.change(|pool| {
                    pool.acknowledge(progress.map_or(0, |it| it.samples.acknowledged));
                    pool.wanted = probe.wanted;
                    monitor.count_supplied(pool.read_relayed(&probe.notices));
                });
                progress
            });
            _ = probes.try_send(progress);
            let interval = self.look(|pool| match pool {
                _ if pool.is_relaying_patches() => PROBE_INTERVAL / 5,
                _ if pool.is_active && !pool.has_peers() => PROBE_INTERVAL * 2,
                _ => PROBE_INTERVAL,
            });
            // The jitter keeps several standbys from taking over at the same moment.
            sleep(interval.mul_f64(0.5 + rand::random::<f64>())).await;
        }
    }
}
