//! Reading one slice of one output, in order and once.

use std::ops::Range;

use retune_graph::{Shape, Slice};
use retune_protocol::request::Request;
use retune_protocol::status::{Filled, LossStatus};
use retune_protocol::view::RunId;
use retune_protocol::{Consumer as StateMachine, Delivery, Failure, Heard, ViewVersion, Void};
use retune_shell::build;

use crate::driver::Driver;
use crate::endpoint::{check_slice, find_output};
use crate::{Client, DEFAULT_SUBSCRIPTION, Result};

// When to turn on those that are off: see crates/cli/src/commands/read.rs.
#[derive(Clone, Debug)]
pub struct ConsumerOptions {
    /// Created if it is new. Consumers that read side by side need one each.
    pub subscription: String,
    pub slice: Slice,
    /// The first token. If not given, the first that the subscription has not confirmed.
    pub from: Option<u64>,
    /// How much may be fetched ahead of [`Consumer::next`].
    pub buffered_bytes: usize,
    /// The subscription holds no input back from now on. See [`Consumer::missed`].
    pub best_effort: bool,
}

impl Default for ConsumerOptions {
    fn default() -> ConsumerOptions {
        let subscription = DEFAULT_SUBSCRIPTION.into();
        ConsumerOptions {
            subscription,
            slice: Slice::default(),
            from: None,
            buffered_bytes: 256 << 20,
            best_effort: false,
        }
    }
}

/// Once open, it waits out any outage.
pub struct Consumer {
    driver: Driver<StateMachine>,
    run: RunId,
    shape: Shape,
    position: u64,
    confirmed: u64,
    missed: Option<Range<u64>>,
}

impl Client {
    /// Returns once the subscription is durable.
    pub async fn consumer(&self, output: &str, options: ConsumerOptions) -> Result<Consumer> {
        self.consumer_continuing(output, options, None).await
    }

    /// See [`StateMachine::continuing`].
    pub(crate) async fn consumer_continuing(
        &self,
        output: &str,
        options: ConsumerOptions,
        earlier: Option<(u64, Heard)>,
    ) -> Result<Consumer> {
        let ConsumerOptions { subscription, slice, from, buffered_bytes, best_effort } = options;
        let (run, graph) = self.run().await?;
        let whole = find_output(&graph, output)?.1;
        check_slice(whole, &slice)?;
        let shape = whole.sliced(&slice);
        let machine =
            StateMachine::new(run, &subscription, output, slice, from, buffered_bytes, build, rand::random())
                .with_best_effort(best_effort)
                .continuing(earlier);
        let driver = Driver::start(&self.access, self.with_detours(machine));
        let position = driver.until_or_alone(self.patience, |consumer| Ok(sound(consumer)?.start())).await;
        let position =
            position.map_err(|error| error.giving_up(driver.act(StateMachine::withdraw_requests)))?;
        Ok(Consumer { driver, run, shape, position, confirmed: 0, missed: None })
    }

    /// Confirms the tokens before `end` without reading them, so that they are no longer held for a subscription.
    pub async fn skip(&self, output: &str, subscription: &str, end: u64) -> Result<()> {
        let (run, graph) = self.run().await?;
        let (name, output) = (subscription.into(), find_output(&graph, output)?.0);
        self.order(Request::Confirm { run, name, output, confirmed: end }).await
    }
}

impl Consumer {
    pub fn run(&self) -> RunId {
        self.run
    }

    /// Of one token of this slice.
    pub fn shape(&self) -> &Shape {
        &self.shape
    }

    /// The number of the next token.
    pub fn position(&self) -> u64 {
        self.position
    }

    /// Whether the stream is known to have ended at [`Consumer::position`].
    pub fn is_at_end(&self) -> bool {
        self.driver.look(|consumer| consumer.ended() && consumer.position() == Some(self.position))
    }

    /// The next tokens, or nothing at the end of the stream. Loses nothing if cancelled.
    pub async fn next(&mut self) -> Result<Option<Delivery>> {
        let delivery = self.driver.until(take).await;
        let (first, count) = match &delivery {
            Ok(Some(delivery)) => (delivery.first, delivery.count),
            // However the stream ends, tokens may have been skipped on the way there.
            Ok(None) | Err(_) => (self.driver.look(StateMachine::position).unwrap_or(self.position), 0),
        };
        self.missed = Some(self.position..first).filter(|missed| !missed.is_empty());
        self.position = first + count;
        delivery
    }

    /// The input that is zeros because its source was absent, as far as is known yet. That may trail the outputs
    /// by a moment, but not those that have been [committed](Consumer::commit). `None` once the run is stopped.
    pub fn filled(&self) -> Option<Vec<Filled>> {
        self.driver.look(|consumer| {
            let resolved = consumer.resolved();
            (resolved.view.run_id() == Some(self.run)).then(|| resolved.filled())
        })
    }

    /// The input that has been given up, unless nothing has changed since `known`, which this brings up to date.
    /// It has every loss that has touched the tokens so far.
    pub(crate) fn losses_since(&self, known: &mut ViewVersion) -> Option<Vec<LossStatus>> {
        self.driver.look(|consumer| {
            let resolved = consumer.resolved();
            let is_news = std::mem::replace(known, resolved.view.losses.changed) != *known;
            (is_news && resolved.view.run_id() == Some(self.run)).then(|| resolved.losses())
        })
    }

    /// Says so once, if the run has gone on after a loss, and tokens that may have been read are void. Ask after each
    /// [`Consumer::next`].
    pub fn take_void(&mut self) -> Option<Void> {
        self.take_news_of_losses()?.0
    }

    /// See [`StateMachine::take_void`].
    pub(crate) fn take_news_of_losses(&mut self) -> Option<(Option<Void>, Heard)> {
        self.driver
            .look(StateMachine::has_news_of_losses)
            .then(|| self.driver.act(StateMachine::take_void))?
    }

    /// The tokens that the last call of [`Consumer::next`] passed over, even if it failed.
    /// Only a best-effort consumer misses any.
    pub fn missed(&self) -> Option<Range<u64>> {
        self.missed.clone()
    }

    /// Lets the cluster forget the tokens before `index`, so make them safe first. It goes no further than
    /// what has been delivered, and takes effect in the background.
    pub fn confirm(&mut self, index: u64) {
        self.confirmed = self.confirmed.max(index.min(self.position));
        self.driver.act(|consumer| consumer.confirm(self.confirmed));
    }

    /// Asks for what [`Self::commit`] waits for.
    pub fn start_commit(&mut self) {
        self.driver.act(StateMachine::commit);
    }

    /// Returns once all that has been confirmed is durable with the controller.
    pub async fn commit(&mut self) -> Result<()> {
        self.start_commit();
        let confirmed = self.confirmed;
        self.driver
            .until(|consumer| {
                if consumer.committed() >= confirmed { Ok(Some(())) } else { sound(consumer).map(|_| None) }
            })
            .await
    }
}

/// Nothing if there is nothing yet, and then nothing inside at the end of the stream.
pub(crate) fn take(consumer: &mut StateMachine) -> Result<Option<Option<Delivery>>> {
    match consumer.take() {
        Some(delivery) => Ok(Some(Some(delivery))),
        None if consumer.ended() => match consumer.guest_end() {
            Some(end) => Err(Failure::GuestEnded(end).into()),
            None => Ok(Some(None)),
        },
        None => sound(consumer).map(|_| None),
    }
}

fn sound(consumer: &StateMachine) -> Result<&StateMachine> {
    consumer.failure().map_or(Ok(consumer), |failure| Err(failure.clone().into()))
}
