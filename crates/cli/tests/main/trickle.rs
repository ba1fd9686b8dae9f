//! A source that keeps input flowing for exactly as long as a test needs it.

use std::sync::mpsc::{Sender, TryRecvError, channel};
use std::thread::JoinHandle;
use std::time::Duration;

use retune_client::{Client, SourceOptions};
use retune_formats::{Noise, npy};

use crate::local::{Chain, Local, wait_for};

/// No multiple of anything, so that sends straddle frames.
const TOKENS: u64 = 1777;

/// Sends about 5 MB/s, and keeps all of it in `in.npy`.
pub struct Trickle {
    running: Sender<()>,
    thread: JoinHandle<()>,
}

impl Trickle {
    pub fn start(local: &Local) -> Trickle {
        let (cluster, shape) = (local.lineup().cluster_file(), Chain::STANDARD.input_shape());
        let mut file = npy::Writer::create(local.path("in.npy"), &shape).unwrap();
        let (running, stopped) = channel();
        let feed = async move {
            let client = Client::open(&cluster).await.unwrap();
            let mut source = client.source("antennas", SourceOptions::default()).await.unwrap();
            while stopped.try_recv() == Err(TryRecvError::Empty) {
                let bytes =
                    Noise::new(5, 0).make(&shape, file.tokens()..file.tokens() + TOKENS, &shape.whole());
                file.append(&bytes).unwrap();
                source.send(bytes.into()).await.unwrap();
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
            file.finish().unwrap();
            source.close().await.unwrap();
        };
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        Trickle { running, thread: std::thread::spawn(move || runtime.block_on(feed)) }
    }

    /// Ends the stream.
    pub fn close(self) {
        drop(self.running);
        wait_for("the source to close", || self.thread.is_finished());
        self.thread.join().unwrap();
    }
}
