//! A supplier sends whichever slices the cluster gives it, each as a source would.

use anyhow::{Context, Result};
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use retune_client::{Client, Source, SourceOptions, Supplier, SupplierOptions};

use super::persist;
use super::source::Sender;
use crate::record::Event;

impl Sender<'_> {
    /// Supplier number N begins slice N, if there is one. It can send any slice of that input.
    pub async fn supply(&self) -> Result<()> {
        let job = &self.trial.job;
        let like = Sender { number: self.number % job.sources.len(), ..*self };
        let SourceOptions { unacknowledged_bytes, packing, host, .. } = like.options();
        let first = Vec::from_iter(job.sources.get(self.number).map(|tap| tap.slice.clone()));
        let options = SupplierOptions { reach: vec![], first, unacknowledged_bytes, packing, host };
        let input = like.tap().endpoint;
        let mut supplier = persist(self.log, self.trial.scenario.load.window().end, async || {
            let client = Client::connect(self.cluster).await?;
            Ok(Supplier::open(&client, &job.graph().inputs[input].name, options.clone()).await?)
        })
        .await?;
        let mut turns = FuturesUnordered::new();
        loop {
            tokio::select! {
                source = supplier.next() => match source? {
                    Some(source) => turns.push(self.take_turn(input, source)),
                    None => break,
                },
                Some(outcome) = turns.next() => outcome?,
            }
        }
        turns.collect::<Vec<_>>().await.into_iter().collect()
    }

    async fn take_turn(&self, input: usize, mut handle: Source) -> Result<()> {
        let mut taps = self.trial.job.sources.iter();
        let source = taps.position(|tap| (tap.endpoint, &tap.slice) == (input, &handle.part()));
        let source = source.context("the cluster has a slice that the scenario does not")?;
        let (at, upto, receipts) = (self.log.clock.now(), handle.position(), handle.receipts());
        let sender = Sender { number: source, ..*self };
        // A process that was stopped may be told of a turn that is long over. That one has nothing acknowledged.
        let note_turn = async {
            if receipts.beyond(upto).await.is_ok() {
                self.log.note_at(at, Event::Adopted { source, upto });
            }
            std::future::pending().await
        };
        let outcome = tokio::select! {
            biased;
            never = note_turn => never,
            outcome = sender.send_and_close(&mut handle) => outcome,
        };
        match outcome {
            Err(error) if error.downcast_ref().is_some_and(retune_client::Error::will_pass) => Ok(()),
            outcome => outcome,
        }
    }
}
