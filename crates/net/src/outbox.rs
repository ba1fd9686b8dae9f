//! What waits to be sent on one link. Small messages are packed together, bodies are only referred to,
//! and all that has gathered when the writer next runs goes out in one system call.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::io::IoSlice;
use std::pin::pin;
use std::sync::Mutex;
use std::task::Poll;

use bytes::{Buf, Bytes};
use tokio::sync::Notify;

use crate::meter::Meter;
use crate::transport::Transport;
use crate::{Limits, LinkError};

/// Up to this size a body is cheaper to copy than to refer to.
const COPIED_BYTES: usize = 2 << 10;
const SLICES_A_CALL: usize = 64;

#[derive(Default)]
pub struct Outbox {
    queue: Mutex<Queue>,
    filled: Notify,
    closed: Notify,
}

#[derive(Default)]
struct Queue {
    chunks: VecDeque<Bytes>,
    /// Follows `chunks`.
    packed: Vec<u8>,
    /// Includes what the writer has taken and not yet written.
    bytes: usize,
    closed: bool,
}

impl Queue {
    fn seal(&mut self) {
        if !self.packed.is_empty() {
            self.chunks.push_back(std::mem::take(&mut self.packed).into());
        }
    }
}

impl Outbox {
    pub fn push(&self, frame: &[u8], body: Bytes, limits: &Limits) -> Result<(), LinkError> {
        let mut queue = self.queue.lock().unwrap();
        if queue.bytes > limits.outbox_bytes {
            *queue = Queue::default();
            return Err(LinkError::Overflow(limits.outbox_bytes));
        }
        queue.bytes += frame.len() + body.len();
        queue.packed.extend_from_slice(frame);
        if body.len() <= COPIED_BYTES {
            queue.packed.extend_from_slice(&body);
        } else {
            queue.seal();
            queue.chunks.push_back(body);
        }
        drop(queue);
        self.filled.notify_one();
        Ok(())
    }

    pub fn bytes(&self) -> usize {
        self.queue.lock().unwrap().bytes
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
                written = timed(transport.write(&slices), meter, limits).await?;
                meter.sent(written);
                discard(&mut taken, written);
            } else if closed {
                return transport.finish().await;
            } else {
                timed(transport.flush(), meter, limits).await?;
                self.filled.notified().await;
            }
        }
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

/// Only a write that has to wait pays for a clock and a timer.
async fn timed<T>(
    write: impl Future<Output = Result<T, LinkError>>,
    meter: &Meter,
    limits: &Limits,
) -> Result<T, LinkError> {
    let mut write = pin!(write);
    if let Poll::Ready(result) = poll_fn(|context| Poll::Ready(write.as_mut().poll(context))).await {
        return result;
    }
    meter.block();
    let result = tokio::time::timeout(limits.patience, write).await;
    meter.unblock();
    result.unwrap_or(Err(LinkError::Slow("read")))
}
