//! Zeros for sources that are absent. Each controller runs this beside it, and the leader's does the work.

use std::time::Duration;

use retune_graph::Rectangle;
use retune_protocol::request::Request;
use retune_protocol::status::Status;
use retune_protocol::view::{OtherVersion, RunId};
use retune_protocol::{Failure, Source as StateMachine};
use retune_shell::build;
use tokio::task::JoinHandle;
use tokio::time::sleep;

use crate::driver::Driver;
use crate::flags::{checked_parts, prepare_fill};
use crate::record::SliceId;
use crate::{Client, Error, Result, find_input};

const CHECK_INTERVAL: Duration = Duration::from_millis(50);
/// After a filler has failed, or has found that another controller leads.
const RETRY_DELAY: Duration = Duration::from_millis(500);
/// Frames of zeros share one buffer, so this bounds only what is on its way.
const MAX_UNACKNOWLEDGED_BYTES: usize = 1 << 30;

impl Client {
    /// Has zeros recorded in place of the sources of `range`, or of the whole input, until each is opened again.
    /// Nothing that was acknowledged changes. It is refused if a flag calls one of those samples real.
    pub async fn declare_absent(&self, input: &str, range: Option<Rectangle>) -> Result<()> {
        self.declare_all_absent(&[(input, range)]).await
    }

    /// The same for parts of several inputs, such as samples and their flags. Either all are filled, or none.
    pub async fn declare_all_absent(&self, parts: &[(&str, Option<Rectangle>)]) -> Result<()> {
        let (run, graph) = self.run().await?;
        let slice = |(name, range): &(&str, Option<Rectangle>)| {
            let (input, shape) = find_input(&graph, name)?;
            let range = range.clone().unwrap_or_else(|| Rectangle::whole(shape));
            let misfit = || Error::Invalid(format!("`{name}` is {shape}, which has no part {range}"));
            range.fits(shape).then(|| SliceId { input, range: range.clone() }).ok_or_else(misfit)
        };
        let (client, slices) = (self.for_run(run), parts.iter().map(slice).collect::<Result<Vec<_>>>()?);
        client.order(Request::DeclareAbsent(checked_parts(&client, &graph, &slices).await?)).await
    }

    /// Runs a filler for each absent source, if the controller at `address` leads. Two fillers of one source would
    /// be harmless, but each would keep fencing the other. Returns only if the leader shuts this process out.
    pub async fn fill_absent_sources(&self, address: &str) -> OtherVersion {
        let mut fillers: Vec<(RunId, usize, JoinHandle<()>)> = Vec::new();
        loop {
            sleep(CHECK_INTERVAL).await;
            if let Some(why) = self.other_version() {
                return why;
            }
            fillers.retain(|(.., task)| !task.is_finished());
            let view = self.view();
            let Some(run) = view.run_id().filter(|_| view.marks.fault.is_none()) else { continue };
            let needs_filler = |&source: &usize| {
                view.sources[source].is_absent && fillers.iter().all(|it| (it.0, it.1) != (run, source))
            };
            let wanted: Vec<usize> = (0..view.sources.len()).filter(needs_filler).collect();
            if wanted.is_empty() {
                continue;
            }
            match self.status().await {
                Ok(Status { controller, run: Some(status), .. })
                    if controller == address && status.id == run.to_string() =>
                {
                    let sources = wanted.into_iter().filter_map(|id| Some((id, status.sources.get(id)?)));
                    for (id, source) in sources.filter(|(_, source)| source.absent) {
                        let range = view.sources[id].range.clone();
                        fillers.push((
                            run,
                            id,
                            tokio::spawn(self.clone().fill(run, source.input.clone(), range)),
                        ));
                    }
                }
                _ => sleep(RETRY_DELAY).await,
            }
        }
    }

    async fn fill(self, run: RunId, input: String, range: Rectangle) {
        let fill = async {
            prepare_fill(&self.for_run(run), &input, &range).await?;
            let filler = StateMachine::filler(
                run,
                &input,
                range.clone(),
                MAX_UNACKNOWLEDGED_BYTES,
                build,
                rand::random(),
                retune_protocol::Secret(rand::random()),
            )
            .with_right(self.access.security.right());
            Driver::start(&self.access, filler).until(|filler| Ok(filler.failure().cloned())).await
        };
        let failure = match fill.await {
            Ok(failure) | Err(Error::Failed(failure)) => failure,
            Err(error) => Failure::Refused(error.to_string()),
        };
        match failure {
            Failure::Fenced | Failure::Absent | Failure::Stopped => {}
            // Output has passed the input's end, so no filler is needed again in this run.
            Failure::Ended { .. } => {
                while self.view().run_id() == Some(run) {
                    sleep(RETRY_DELAY).await;
                }
            }
            failure => tracing::warn!(input, %range, %failure, "cannot fill an absent source"),
        }
        sleep(RETRY_DELAY).await;
    }
}
