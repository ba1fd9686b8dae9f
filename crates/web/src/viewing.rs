//! What the paths that follow an output share: a limit on their number, and server-sent events.

use std::convert::Infallible;
use std::time::Duration;

use axum::http::StatusCode;
use axum::response::sse::{Event, KeepAlive, Sse};
use axum::response::{IntoResponse, Response};
use retune_net::Right;
use serde::Serialize;
use tokio::sync::{OwnedSemaphorePermit, mpsc};
use tokio_stream::wrappers::ReceiverStream;

use crate::problem::{Answer, Problem};
use crate::routes::Site;

/// Each is one more asker at every node.
pub const MOST_VIEWERS: usize = 8;
/// So many of them may be callers that can only watch.
pub const MOST_WATCHERS: usize = 6;
pub const BUFFERED_BYTES: usize = 16 << 20;
/// A caller that reads nothing for this long loses its place.
const PATIENCE: Duration = Duration::from_secs(30);

/// The right to be one of the [`MOST_VIEWERS`].
pub struct Seat(Vec<OwnedSemaphorePermit>);

pub struct Events(mpsc::Sender<Result<Event, Infallible>>);

impl Seat {
    pub fn take(site: &Site, right: Right) -> Answer<Seat> {
        let busy = Problem::new(StatusCode::TOO_MANY_REQUESTS, "this controller has too many viewers");
        let pools =
            (right == Right::Watch).then_some(&site.watching_viewers).into_iter().chain([&site.viewers]);
        pools.map(|pool| pool.clone().try_acquire_owned()).collect::<Result<_, _>>().map(Seat).or(Err(busy))
    }

    /// Answers with what `relay` sends, until that ends or the caller hangs up.
    pub fn stream<F: Future<Output = Option<()>> + Send + 'static>(
        self,
        relay: impl FnOnce(Events) -> F,
    ) -> Response {
        let (events, receiver) = mpsc::channel(64);
        let relay = relay(Events(events.clone()));
        tokio::spawn(async move {
            tokio::select! { _ = relay => {}, () = events.closed() => {} }
            drop(self.0);
        });
        Sse::new(ReceiverStream::new(receiver)).keep_alive(KeepAlive::default()).into_response()
    }
}

impl Events {
    /// `None` if the caller is gone.
    pub async fn send(&self, data: impl Serialize) -> Option<()> {
        let event = Event::default().json_data(data).ok()?;
        self.0.send_timeout(Ok(event), PATIENCE).await.ok()
    }
}
