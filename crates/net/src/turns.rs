//! Round-robin scheduling among groups of connections, so that a crowd gets no more of a thread than one caller would.
//!
//! The runtime takes tasks in the order in which they became ready, so a thousand busy connections put a thousand steps
//! ahead of each step of another. Here the tasks of a group queue for the group's turn instead, and only the first of
//! them is in the runtime's queue. No time is left unused: a group that is alone gets its next turn at once.

use std::future::poll_fn;
use std::pin::Pin;
use std::task::Poll;
use std::time::{Duration, Instant};

use tokio::sync::Mutex;
use tokio::task::yield_now;

/// Some of a group's tasks, of which only one at a time queues for the turn. So the lanes of a group alternate.
#[derive(Default)]
pub struct Lane(Mutex<()>);

pub struct Turns {
    /// `None` if the tasks run as they come.
    length: Option<Duration>,
    /// How much of the present turn is used. Its lock is the queue.
    used: Mutex<Duration>,
}

impl Turns {
    pub fn new(length: Option<Duration>) -> Turns {
        Turns { length, used: Mutex::default() }
    }

    /// Does each step of `work` in one of the group's turns.
    pub async fn run<T>(&self, lane: Option<&Lane>, mut work: Pin<&mut impl Future<Output = T>>) -> T {
        let Some(length) = self.length else { return work.await };
        loop {
            let place = match lane {
                Some(lane) => Some(lane.0.lock().await),
                None => None,
            };
            let mut used = self.used.lock().await;
            if *used >= length {
                // This returns once the sockets have been looked at, and all else that was ready has had a step.
                yield_now().await;
                *used = Duration::ZERO;
            }
            let began = Instant::now();
            let step = poll_fn(|context| Poll::Ready(work.as_mut().poll(context))).await;
            *used += began.elapsed();
            drop((used, place));
            match step {
                Poll::Ready(result) => return result,
                // Nothing may wait between the step and this, or it would take a wake-up that was meant for `work`.
                Poll::Pending => until_woken().await,
            }
        }
    }
}

async fn until_woken() {
    let mut has_waited = false;
    poll_fn(|_| if std::mem::replace(&mut has_waited, true) { Poll::Ready(()) } else { Poll::Pending }).await
}

#[cfg(test)]
mod tests {
    use std::pin::pin;
    use std::sync::Arc;

    use tokio::sync::mpsc::unbounded_channel;

    use super::*;

    #[tokio::test]
    async fn a_crowd_in_one_lane_does_not_keep_another_lane_waiting() {
        let (turns, lanes) = (Arc::new(Turns::new(Some(Duration::ZERO))), Arc::new(<[Lane; 2]>::default()));
        let (sender, mut finished) = unbounded_channel();
        for lane in [0; 1000].into_iter().chain([1]) {
            let (turns, lanes, sender) = (turns.clone(), lanes.clone(), sender.clone());
            tokio::spawn(async move {
                turns.run(Some(&lanes[lane]), pin!(yield_now())).await;
                sender.send(lane).unwrap();
            });
        }
        drop(sender);
        let mut order = Vec::new();
        while let Some(lane) = finished.recv().await {
            order.push(lane);
        }
        assert!(order.len() == 1001 && order[..100].contains(&1));
    }
}
