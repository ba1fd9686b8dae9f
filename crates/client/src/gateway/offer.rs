//! A gateway as a supplier of its one slice, so that the leader can move that to the gateway on the calmest machine.

use std::convert::Infallible;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use retune_protocol::request::{Reply, Request};
use retune_protocol::supply::{OrderId, REPORT_INTERVAL, Sending, SupplierReport};
use tokio::time::{sleep, timeout};

use super::GatewayOptions;
use super::coverage::Coverage;
use super::shared::Shared;
use crate::{Client, Receipts};

/// A standby that has not heard all that is stored by then gives an order up.
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(5);
/// A slice that is moved back within this time of a standby's being ready has gained nothing from its last move.
const FRUITLESS: Duration = Duration::from_secs(60);
const FIRST_REST: Duration = Duration::from_secs(20);

pub(super) struct Offer {
    client: Client,
    /// `None` if only the operator moves the slice.
    report: Option<SupplierReport>,
    /// The leader's last order to this gateway, which it has carried out if it is active.
    order: AtomicU64,
    /// For how long it stands by before it takes the leader's next order.
    rest: Mutex<Duration>,
}

impl Offer {
    pub fn new(client: &Client, coverage: &Coverage, options: &GatewayOptions) -> Offer {
        let [samples, _] = coverage.rectangles();
        let report = options.is_placed.then(|| SupplierReport {
            id: rand::random(),
            input: coverage.inputs[0],
            host: options.host.clone().unwrap_or_else(retune_net::host_name),
            reach: vec![samples],
            first: Vec::new(),
            sending: Vec::new(),
            awaited: Vec::new(),
            is_ready: false,
        });
        Offer { client: client.clone(), report, order: OrderId::FIRST.0.into(), rest: Mutex::default() }
    }

    /// Waits until the leader or the operator asks a standby that is fit to take the turn. Returns the earliest edge.
    pub async fn await_order(&self, shared: &Shared) -> u64 {
        let ready_at = Instant::now() + *self.rest.lock();
        let is_ready = || Instant::now() >= ready_at && shared.lock().machine.earliest_turn().is_some();
        loop {
            let by_leader = async {
                while !self.exchange(|| None, is_ready).await {}
                let mut rest = self.rest.lock();
                *rest = next_rest(*rest, ready_at.elapsed());
            };
            tokio::select! { () = by_leader => {}, () = shared.ordered.notified() => {} }
            match timeout(CATCH_UP_TIMEOUT, shared.until(|machine| machine.earliest_turn())).await {
                Ok(earliest) => return earliest,
                Err(_) => {
                    tracing::warn!("asked to take the turn, but this gateway does not hear the senders")
                }
            }
        }
    }

    /// Tells the leader how far the active gateway has got.
    pub async fn keep_claiming(&self, samples: &Receipts) -> Infallible {
        loop {
            self.exchange(|| samples.sending(OrderId(self.order.load(Relaxed))), || false).await;
        }
    }

    /// Makes the next report when it is due. Returns whether the reply has an order. One that fails has none.
    async fn exchange(&self, sending: impl Fn() -> Option<Sending>, is_ready: impl Fn() -> bool) -> bool {
        let Some(report) = &self.report else { return std::future::pending().await };
        sleep(REPORT_INTERVAL).await;
        let report =
            SupplierReport { sending: Vec::from_iter(sending()), is_ready: is_ready(), ..report.clone() };
        let Ok(Reply::Supply(reply)) = self.client.request(Request::Supply(Box::new(report))).await else {
            return false;
        };
        reply.orders.first().inspect(|order| self.order.store(order.id.0, Relaxed)).is_some()
    }
}

/// A slice with a dead antenna or a slow path is late at every gateway, so moves that gain nothing must become rare.
fn next_rest(rest: Duration, ready_for: Duration) -> Duration {
    if ready_for < FRUITLESS { FIRST_REST.max(2 * rest) } else { FIRST_REST }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_slice_that_is_late_everywhere_moves_ever_more_rarely_and_one_that_was_helped_soon_again() {
        let rests =
            std::iter::successors(Some(FIRST_REST), |&it| Some(next_rest(it, Duration::from_secs(10))));
        let night = Vec::from_iter(rests.take(12));
        assert!(night.iter().sum::<Duration>() > Duration::from_secs(12 * 3600));
        assert_eq!(next_rest(night[11], FRUITLESS), FIRST_REST);
    }
}
