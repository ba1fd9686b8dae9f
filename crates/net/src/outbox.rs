//! What waits to be sent on one link. Small messages are packed together, bodies are only referred to,
//! and all that has gathered when the writer next runs goes out in one system call.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::io::IoSlice;
use std::pin::pin;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::task::Poll;

use bytes::{Buf, Bytes};
use retune_rights::limits::MAX_UNREAD_REPLY_BYTES;
use tokio::sync::Notify;
use tokio::time::sleep;

use crate::meter::Meter;
use crate::transport::Transport;
use crate::{Limits, LinkError};

/// Up to this size a body is cheaper to copy than to refer to.
const COPIED_BYTES: usize = 2 << 10;
const MAX_LAZY_BYTES: usize = 1 << 10;
const SLICES_A_CALL: usize = 64;

#[derive(Default)]
pub struct Outbox {
    queue: Mutex<Queue>,
    filled: Notify,
    closed: Notify,
    /// Only on a client's link.
    replies: Option<Arc<Replies>>,
}

/// Counts the packed bytes that a client has yet to read. Large bodies are counted by whoever sends them.
struct Replies {
    bytes: AtomicUsize,
    /// The same, for all clients with its right.
    total: Arc<UnreadReplies>,
    drained: Notify,
}

/// What all clients with one right have yet to read.
#[derive(Default)]
pub struct UnreadReplies {
    bytes: AtomicUsize,
    /// Notified while that is more than the limit.
    overflow: Notify,
}

impl UnreadReplies {
    pub fn bytes(&self) -> usize {
        self.bytes.load(Relaxed)
    }
}

/// Packed messages, which count as unread until they are dropped.
#[derive(Default)]
struct Packed {
    bytes: Vec<u8>,
    replies: Option<Arc<Replies>>,
}

impl Replies {
    fn is_behind(&self) -> bool {
        self.bytes.load(Relaxed) > MAX_UNREAD_REPLY_BYTES
    }

    /// Waits until all together are over the limit, and this client has more than an equal part of that.
    async fn until_hoarding(&self, limits: &Limits) {
        loop {
            let overflow = self.total.overflow.notified();
            let has_too_much = self.bytes.load(Relaxed) > limits.reply_bytes / limits.callers;
            if has_too_much && self.total.bytes() > limits.reply_bytes {
                return;
            }
            overflow.await;
        }
    }
}

impl Packed {
    fn extend(&mut self, bytes: &[u8], replies: Option<&Arc<Replies>>) {
        self.bytes.extend_from_slice(bytes);
        if let Some(replies) = replies {
            replies.bytes.fetch_add(bytes.len(), Relaxed);
            replies.total.bytes.fetch_add(bytes.len(), Relaxed);
            self.replies.get_or_insert_with(|| replies.clone());
        }
    }
}

impl AsRef<[u8]> for Packed {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

impl Drop for Packed {
    fn drop(&mut self) {
        if let Some(replies) = &self.replies {
            replies.bytes.fetch_sub(self.bytes.len(), Relaxed);
            replies.total.bytes.fetch_sub(self.bytes.len(), Relaxed);
            replies.drained.notify_one();
        }
    }
}

#[derive(Default)]
struct Queue {
    chunks: VecDeque<Bytes>,
    /// Follows `chunks`.
    packed: Packed,
    /// Includes what the writer has taken and not yet written.
    bytes: usize,
    closed: bool,
}

impl Queue {
    fn seal(&mut self) {
        if !self.packed.bytes.is_empty() {
            self.chunks.push_back(Bytes::from_owner(std::mem::take(&mut self.packed)));
        }
    }
}

impl Outbox {
    /// `total` is shared by the outboxes of all clients with one right.
    pub fn for_client(total: Arc<UnreadReplies>) -> Outbox {
        let replies = Replies { bytes: AtomicUsize::new(0), total, drained: Notify::new() };
        Outbox { replies: Some(Arc::new(replies)), ..Outbox::default() }
    }

    pub fn push(&self, frame: &[u8], body: Bytes, limits: &Limits) -> Result<(), LinkError> {
        self.add(frame, body, limits)?;
        self.filled.notify_one();
        Ok(())
    }

    /// For a frame that is not worth a packet: it goes with the next message, or once many have gathered.
    pub fn push_lazily(&self, frame: &[u8], limits: &Limits) -> Result<(), LinkError> {
        if self.add(frame, Bytes::new(), limits)? > MAX_LAZY_BYTES {
            self.filled.notify_one();
        }
        Ok(())
    }

    /// Returns how many bytes now wait.
    fn add(&self, frame: &[u8], body: Bytes, limits: &Limits) -> Result<usize, LinkError> {
        let mut queue = self.queue.lock().unwrap();
        let replies = self.replies.as_ref();
        let is_hoarding = replies.is_some_and(|it| it.is_behind() && it.total.bytes() > limits.reply_bytes);
        if is_hoarding || queue.bytes > limits.outbox_bytes {
            return Err(LinkError::Overflow(std::mem::take(&mut *queue).bytes));
        }
        queue.bytes += frame.len() + body.len();
        queue.packed.extend(frame, replies);
        if body.len() <= COPIED_BYTES {
            queue.packed.extend(&body, replies);
        } else {
            queue.seal();
            queue.chunks.push_back(body);
        }
        let bytes = queue.bytes;
        drop(queue);
        if let Some(replies) = replies.filter(|it| it.total.bytes() > limits.reply_bytes) {
            replies.total.overflow.notify_waiters();
        }
        Ok(bytes)
    }

    pub fn bytes(&self) -> usize {
        self.queue.lock().unwrap().bytes
    }

    /// Waits until a client has read most of its replies.
    pub async fn until_caught_up(&self) {
        while let Some(replies) = self.replies.as_ref().filter(|replies| replies.is_behind()) {
            replies.drained.notified().await;
        }
    }

    pub fn close(&self) {
        self.queue.lock().unwrap().closed = true;
        self.filled.notify_one();
        self.closed.notify_one();
    }

    pub async fn until_closed(&self) {
        self.closed.notified().await;
    }

    /// Writes until the outbox is closed and empty.
    pub async fn write_to(
        &self,
        transport: &Transport,
        meter: &Meter,
        limits: &Limits,
    ) -> Result<(), LinkError> {
        let mut taken = VecDeque::new();
        let mut written = 0;
        loop {
            let closed = {
                let mut queue = self.queue.lock().unwrap();
                queue.bytes = queue.bytes.saturating_sub(std::mem::take(&mut written));
                queue.seal();
                taken.append(&mut queue.chunks);
                queue.closed
            };
            if !taken.is_empty() {
                let slices: Vec<_> = taken.iter().take(SLICES_A_CALL).map(|it| IoSlice::new(it)).collect();
                written = self.timed(transport.write(&slices), meter, limits).await?;
                if self.replies.is_some() {
                    // What waits in encrypted form is counted nowhere else.
                    self.timed(transport.flush(), meter, limits).await?;
                }
                meter.sent(written);
                discard(&mut taken, written);
            } else if closed {
                return transport.finish().await;
            } else {
                self.timed(transport.flush(), meter, limits).await?;
                self.filled.notified().await;
            }
        }
    }

    /// Only a write that has to wait pays for a clock and a timer.
    async fn timed<T>(
        &self,
        write: impl Future<Output = Result<T, LinkError>>,
        meter: &Meter,
        limits: &Limits,
    ) -> Result<T, LinkError> {
        let mut write = pin!(write);
        if let Poll::Ready(result) = poll_fn(|context| Poll::Ready(write.as_mut().poll(context))).await {
            return result;
        }
        // A client that is not listened to is sent nothing more, so `push` would never find it out.
        let hoarding = async {
            let Some(replies) = &self.replies else { return std::future::pending().await };
            sleep(limits.reply_patience).await;
            replies.until_hoarding(limits).await
        };
        meter.block();
        let result = tokio::select! {
            biased;
            result = write => result,
            () = sleep(limits.patience) => Err(LinkError::Slow("read")),
            () = hoarding => Err(LinkError::Slow("read")),
        };
        meter.unblock();
        result
    }
}

fn discard(chunks: &mut VecDeque<Bytes>, mut bytes: usize) {
    while let Some(chunk) = chunks.pop_front_if(|chunk| chunk.len() <= bytes) {
        bytes -= chunk.len();
    }
    if let Some(chunk) = chunks.front_mut() {
        chunk.advance(bytes);
    }
}
