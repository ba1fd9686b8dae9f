//! Feeding an input. Any thread may watch a source while another one sends.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use pyo3::prelude::*;
use retune_buffer::Buffer;
use retune_client::{Receipts, Result};
use tokio::sync::{Mutex, watch};
use tokio::task::AbortHandle;
use tokio::time::{Instant, sleep_until, timeout_at};

use crate::arrays::{Lent, Token, token};
use crate::waiting::{spawn, wait};

/// Tokens wait at most this long for the rest of their frame. It is no shorter because a frame that has been
/// sent in part is sent again in full.
const MAX_LINGER: Duration = Duration::from_secs(1);
/// For no longer than this does a wait for the controller keep out a caller, who has a timeout to obey.
const MAX_LOCKED_WAIT: Duration = Duration::from_millis(50);

#[pyclass(frozen)]
pub struct Source {
    frames: Arc<Mutex<Frames>>,
    receipts: Receipts,
    token: Token,
    strays: Vec<(u64, u64)>,
    position: AtomicU64,
    lingering: AbortHandle,
}

/// Gathers arrays straight into the frame that will be sent, so that small ones too are copied only once.
struct Frames {
    source: retune_client::Source,
    /// Room for the rest of the current frame, and how many bytes of it are filled.
    open: Option<(Buffer, usize)>,
    /// What is being handed to the client. Ctrl-C leaves it here.
    ready: Bytes,
    /// When the oldest token that has not been sent was given to us.
    unsent_since: watch::Sender<Option<Instant>>,
}

impl Frames {
    /// Whether it must hand over what it has before it can take more.
    fn is_full(&self) -> bool {
        !self.ready.is_empty() || self.open.as_ref().is_some_and(|(buffer, filled)| *filled == buffer.len())
    }

    /// Copies as much as fits the current frame, and returns how many tokens that was.
    fn take(&mut self, tokens: &mut &[u8]) -> u64 {
        let token_bytes = self.source.shape().bytes();
        let (buffer, filled) = self.open.get_or_insert_with(|| {
            self.unsent_since.send_replace(Some(Instant::now()));
            self.source.set_gathering(true);
            (Buffer::new(self.source.frame_rest() as usize * token_bytes), 0)
        });
        let piece = tokens.split_off(..tokens.len().min(buffer.len() - *filled)).expect("within it");
        buffer[*filled..][..piece.len()].copy_from_slice(piece);
        *filled += piece.len();
        (piece.len() / token_bytes) as u64
    }

    /// Gives the client what has been gathered. If this is cancelled, the tokens stay here.
    async fn hand_over(&mut self) -> Result<()> {
        if let Some((mut buffer, filled)) = self.open.take() {
            buffer.truncate(filled);
            self.ready = buffer.freeze();
        }
        // It lies within one frame, so the client takes all of it or none.
        self.source.send(self.ready.clone()).await?;
        self.ready = Bytes::new();
        self.unsent_since.send_replace(None);
        self.source.set_gathering(false);
        Ok(())
    }
}

impl Source {
    pub fn new(mut source: retune_client::Source) -> Source {
        // Until a source has chosen where it begins, it counts nothing as acknowledged. This fails only if it has chosen.
        _ = source.seek(source.position());
        let (receipts, position) = (source.receipts(), source.position().into());
        let strays = source.strays().iter().map(|stray| (stray.start, stray.end)).collect();
        let (token, (unsent_since, watcher)) = (token(source.shape()), watch::channel(None));
        let frames = Arc::new(Mutex::new(Frames { source, open: None, ready: Bytes::new(), unsent_since }));
        let lingering = spawn(send_lingering(frames.clone(), receipts.clone(), watcher));
        Source { frames, receipts, token, strays, position, lingering }
    }

    /// Hands over what has been gathered, unless there is no room for it by the deadline.
    async fn hand_over_by(&self, frames: &mut Frames, deadline: Instant) -> Result<bool> {
        let ready = async {
            frames.source.prepare().await?;
            self.receipts.room().await
        };
        let Ok(room) = timeout_at(deadline, ready).await else { return Ok(false) };
        room?;
        frames.hand_over().await.map(|()| true)
    }
}

/// Sends the tokens that have waited too long for the rest of their frame. A failure lasts, so the caller's next
/// call reports it.
async fn send_lingering(
    frames: Arc<Mutex<Frames>>,
    receipts: Receipts,
    mut unsent_since: watch::Receiver<Option<Instant>>,
) -> Option<()> {
    loop {
        let since = (*unsent_since.wait_for(Option::is_some).await.ok()?)?;
        sleep_until(since + MAX_LINGER).await;
        receipts.room().await.ok()?;
        let mut frames = frames.lock().await;
        if *unsent_since.borrow() == Some(since) {
            let Ok(prepared) = timeout_at(Instant::now() + MAX_LOCKED_WAIT, frames.source.prepare()).await
            else {
                continue;
            };
            prepared.ok()?;
            frames.hand_over().await.ok()?;
            frames.source.dispatch();
        }
    }
}

impl Drop for Source {
    fn drop(&mut self) {
        self.lingering.abort();
    }
}

#[pymethods]
impl Source {
    fn token(&self) -> Token {
        self.token.clone()
    }

    fn position(&self) -> u64 {
        self.position.load(Relaxed)
    }

    fn acknowledged(&self) -> u64 {
        self.receipts.acknowledged()
    }

    /// Whether it has failed, and one that is opened anew may get on.
    fn will_pass(&self) -> bool {
        self.receipts.failure_so_far().is_some_and(|error| error.will_pass())
    }

    fn abandon(&self) {
        self.receipts.abandon();
    }

    fn strays(&self) -> Vec<(u64, u64)> {
        self.strays.clone()
    }

    /// Returns how many tokens it took, which is all of them unless it had to wait for room beyond the timeout.
    fn send(&self, py: Python<'_>, tokens: Lent, timeout: Duration) -> PyResult<u64> {
        let mut rest = tokens.as_ref();
        wait(py, async {
            let (deadline, mut frames, mut taken) = (Instant::now() + timeout, self.frames.lock().await, 0);
            while (!frames.is_full() || self.hand_over_by(&mut frames, deadline).await?) && !rest.is_empty() {
                let count = frames.take(&mut rest);
                self.position.fetch_add(count, Relaxed);
                taken += count;
                tokio::task::coop::consume_budget().await;
            }
            Ok(taken)
        })
    }

    /// Sends the frame that has been begun. Returns false if there was no room for it in time.
    fn dispatch(&self, py: Python<'_>, timeout: Duration) -> PyResult<bool> {
        wait(py, async {
            let (deadline, mut frames) = (Instant::now() + timeout, self.frames.lock().await);
            let is_sent = frames.unsent_since.borrow().is_none();
            let is_sent = is_sent || self.hand_over_by(&mut frames, deadline).await?;
            frames.source.dispatch();
            Ok(is_sent)
        })
    }

    /// Returns false if fewer than `count` tokens were acknowledged in time.
    fn reach(&self, py: Python<'_>, count: u64, timeout: Duration) -> PyResult<bool> {
        wait(py, async {
            let reached = tokio::time::timeout(timeout, self.receipts.reach(count)).await;
            reached.map_or(Ok(false), |reached| reached.map(|_| true))
        })
    }

    fn checkpoint(&self, py: Python<'_>) -> PyResult<()> {
        wait(py, async {
            let mut frames = self.frames.lock().await;
            frames.hand_over().await?;
            frames.source.checkpoint().await
        })
    }

    /// Does nothing unless the source is at this position. It only spares a successor a wait, so it never fails.
    fn leave(&self, py: Python<'_>, position: u64, timeout: Duration) -> PyResult<()> {
        let leave = async {
            let mut frames = self.frames.lock().await;
            if frames.source.position() == position && frames.unsent_since.borrow().is_none() {
                _ = frames.source.leave().await;
            }
        };
        wait(py, async {
            _ = tokio::time::timeout(timeout, leave).await;
            Ok::<_, retune_client::Error>(())
        })
    }

    fn close(&self, py: Python<'_>) -> PyResult<()> {
        wait(py, async {
            let mut frames = self.frames.lock().await;
            frames.hand_over().await?;
            frames.source.close().await
        })
    }
}
