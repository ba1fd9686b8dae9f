//! The client library. A [`Client`] operates a cluster, and opens a [`Source`] to feed an input or a
//! [`Consumer`] to read an output. A [`Feed`] and a [`Recording`] join those to files, and a
//! [`gateway::Gateway`] to digitisers. A [`Retriever`] reads stored input back. A [`Supplier`] feeds whichever slices the
//! cluster gives it.
//!
//! Each has a task of its own on the current tokio runtime, which rides out lost nodes and changes of
//! leader unasked. Dropping a handle at any moment is as safe as a crash.
//!
//! ```no_run
//! # async fn example(samples: bytes::Bytes) -> retune_client::Result<()> {
//! let client = retune_client::Client::open("cluster.toml").await?;
//! let mut source = client.source("antennas", Default::default()).await?;
//! source.send(samples).await?;
//! source.close().await?;
//!
//! let mut consumer = client.consumer("beams", Default::default()).await?;
//! while let Some(delivery) = consumer.next().await? {
//!     println!("{} bytes from output {} on", delivery.bytes.len(), delivery.first);
//!     consumer.confirm(delivery.first + delivery.count);
//! }
//! consumer.commit().await
//! # }
//! ```

mod amend;
mod candidates;
mod client;
mod consumer;
mod driver;
mod endpoint;
mod error;
mod feed;
mod filler;
mod flags;
pub mod gateway;
#[cfg(test)]
mod golden_wire;
mod history;
mod packers;
mod receipts;
mod record;
mod recording;
mod retriever;
mod samples;
mod source;
mod stated;
mod submit;
mod supplier;
mod viewer;

pub use amend::{AddOptions, Added, RemoveOptions};
pub use candidates::{
    Candidate, CandidateFinder, CandidateOptions, CrowdedWindow, DEFAULT_THRESHOLD, Findings,
};
pub use client::Client;
pub use consumer::{Consumer, ConsumerOptions};
pub use endpoint::{check_slice, find_input, find_output};
pub use error::{Error, Result};
pub use feed::{Feed, FeedOptions, FeedPosition, Flags, close_input, source_to_append};
pub use flags::{USUAL_FLAGS, find_flags};
pub use history::SavedHistory;
pub use packers::MIN_WINDOW;
pub use receipts::Receipts;
pub use record::check_notes;
pub use recording::{
    Format, OutputFiles, OutputWriter, RecordedLosses, Recording, RecordingEvent, SpeadOptions, Transport,
};
pub use retriever::{Retrieval, Retriever};
pub use retune_net::ClusterFile;
pub use retune_protocol::request::{NodeSelection, Switch, Target};
pub use retune_protocol::{Delivery, Failure, Packing, Touch, Void, status, view};
pub use samples::Samples;
pub use source::{Source, SourceOptions};
pub use stated::Statements;
pub use submit::SubmitOptions;
pub use supplier::{Supplier, SupplierOptions};
pub use viewer::Viewer;

/// The subscription that holds every output unless others are asked for.
pub const DEFAULT_SUBSCRIPTION: &str = "default";
