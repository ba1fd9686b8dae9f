//! Looking at an output as it passes.

use retune_graph::{Shape, Slice};
use retune_protocol::{Consumer as StateMachine, Delivery};
use retune_shell::build;

use crate::consumer::take;
use crate::driver::Driver;
use crate::endpoint::{check_slice, find_output};
use crate::{Client, Result};

/// It has no subscription and needs only the right to watch, so it can never hold output back or let it go.
/// What it gets is exact and in order, but has gaps wherever it was too slow.
pub struct Viewer {
    driver: Driver<StateMachine>,
    shape: Shape,
}

impl Client {
    /// Starts beside a consumer of the output, where nothing has to be computed for the viewer alone.
    /// If there is none, it starts at the newest input.
    pub async fn viewer(&self, output: &str, slice: Slice, buffered_bytes: usize) -> Result<Viewer> {
        let (run, graph) = self.run().await?;
        let whole = find_output(&graph, output)?.1;
        check_slice(whole, &slice)?;
        let shape = whole.sliced(&slice);
        let subscriptions = self.status().await?.run.into_iter().flat_map(|run| run.subscriptions);
        let from =
            subscriptions.filter(|it| it.connected && it.output == output).map(|it| it.confirmed).max();
        let machine = StateMachine::viewer(run, output, slice, from, buffered_bytes, build, rand::random());
        Ok(Viewer { driver: Driver::start(&self.access, machine), shape })
    }
}

impl Viewer {
    /// Of one token of this slice.
    pub fn shape(&self) -> &Shape {
        &self.shape
    }

    /// The next tokens that could be had, or nothing at the end of the stream.
    pub async fn next(&mut self) -> Result<Option<Delivery>> {
        self.driver.until(take).await
    }
}
