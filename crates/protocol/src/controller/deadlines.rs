//! What a request can wait for, and for how long.
//!
//! A handler cannot say "not yet" without a [`Cause`], and every cause has a limit. The time is added up for each cause,
//! so a request that goes round from one to another ends too.

use std::collections::BTreeMap;
use std::time::Duration;

use super::observed::Observed;
use super::plans::orders::STALL_TIMEOUT;
use super::waiting::is_store_hung;
use crate::Time;
use crate::machine::ms;
use crate::wire::request::RequestError;

/// Longer than the three attempts that nodes get to prepare a plan.
const SWITCH_TIMEOUT: Duration = ms(75_000);
/// Longer than one whole switch, so that a request outlasts the one that it is queued behind.
const QUEUE_TIMEOUT: Duration = ms(120_000);
/// Long enough for the client to send a table a second time.
const UPLOAD_TIMEOUT: Duration = ms(30_000);
/// Nodes report only whole tables, so a large one gets the time to pass between them at this rate.
const SLOWEST_UPLOAD_BYTES_A_SECOND: f64 = 250e3;
/// A longer time between two attempts means that the controller itself was held up.
const LONGEST_STEP: Duration = ms(1000);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Cause {
    Planning,
    AnotherChange,
    Preparation,
    Takeover,
    FirstPlan,
    OldPlans,
    LostNodes,
    BetterMoment,
    Tables { bytes: usize },
    Eviction,
    Nodes,
    Clients,
    Handover,
    Copies,
}

impl Cause {
    /// How long an operator's request waits for this without progress.
    fn limit(self) -> Duration {
        use Cause::*;
        match self {
            OldPlans => STALL_TIMEOUT,
            Tables { bytes } => {
                UPLOAD_TIMEOUT + Duration::from_secs_f64(bytes as f64 / SLOWEST_UPLOAD_BYTES_A_SECOND)
            }
            Preparation | Takeover | FirstPlan | LostNodes | BetterMoment | Eviction | Nodes | Clients => {
                SWITCH_TIMEOUT
            }
            Planning | AnotherChange | Handover | Copies => QUEUE_TIMEOUT,
        }
    }

    /// The words that follow "waits for".
    fn text(self) -> &'static str {
        match self {
            Cause::Planning => "a plan to be made",
            Cause::AnotherChange => "another switch to end",
            Cause::Preparation => "the nodes to prepare its plan",
            Cause::Takeover => "its plan to take over",
            Cause::FirstPlan => "the run's first plan",
            Cause::OldPlans => "the slowest reader to finish with the oldest of three plans",
            Cause::LostNodes => "a plan without the nodes that are down or draining",
            Cause::BetterMoment => "a moment at which it would not stall output",
            Cause::Tables { .. } => "its tables to be on two nodes, and on two hosts if there are two",
            Cause::Eviction => "older versions of the tables to be freed",
            Cause::Nodes => "word from the nodes",
            Cause::Clients => "word from the clients",
            Cause::Handover => "the work to leave its nodes",
            Cause::Copies => "the other nodes to have all blocks, tables and snapshots twice",
        }
    }

    /// The wait begins anew whenever `progress` changes, so that must lead to its end.
    pub fn with_progress(self, progress: u64) -> Wait {
        Wait { cause: self, progress }
    }

    /// For a request in a queue, which advances whenever another request's change is committed.
    pub fn in_queue(self, seen: Observed) -> Wait {
        self.with_progress(seen.view().plans.last_ordered.0 + seen.view().amendments.revision() as u64)
    }
}

/// How long a run with so many bytes of tables may take from its submission to its first plan.
pub fn start_timeout(bytes: usize) -> Duration {
    Cause::Tables { bytes }.limit() + Cause::Preparation.limit()
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Wait {
    pub cause: Cause,
    progress: u64,
}

impl From<Cause> for Wait {
    fn from(cause: Cause) -> Wait {
        cause.with_progress(0)
    }
}

/// How long one request has waited for each cause since its last progress.
#[derive(Default)]
pub struct Waited {
    causes: BTreeMap<Cause, (u64, Duration)>,
    last: Option<(Cause, Time)>,
}

impl Waited {
    /// Call with each attempt that has to wait. Fails once the request has waited too long.
    pub fn add(&mut self, seen: Observed, Wait { cause, progress }: Wait) -> Result<(), RequestError> {
        let last = self.last.replace((cause, seen.now));
        let (known, waited) = self.causes.entry(cause).or_insert((progress, Duration::ZERO));
        if std::mem::replace(known, progress) != progress {
            *waited = Duration::ZERO;
        }
        // While the store hangs, nobody hears what is wanted of them, and no refusal could be given either.
        if let Some((_, last)) = last.filter(|_| !is_store_hung(seen)) {
            *waited += (seen.now - last).min(LONGEST_STEP);
        }
        if *waited < cause.limit() {
            return Ok(());
        }
        let silent = seen.names(seen.view().roster.alive().filter(|&node| seen.is_quiet(node)));
        let silent = if silent.is_empty() { silent } else { format!(", with no word from {silent}") };
        let why = format!(
            "the request was withdrawn after it had waited {} s for {}{silent}; see `retune status`, and try again",
            waited.as_secs(),
            cause.text()
        );
        Err(if cause == Cause::Preparation { RequestError::Unprepared(why) } else { why.into() })
    }

    /// Takes in that there was progress so long ago.
    pub fn cap(&mut self, cause: Cause, ago: Duration) {
        self.causes.entry(cause).and_modify(|(_, waited)| *waited = ago.min(*waited));
    }

    /// What the request waits for now.
    pub fn text(&self) -> Option<&'static str> {
        self.last.map(|(cause, _)| cause.text())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::controller::observed::Scene;

    /// Takes the wait at each second, and returns the second of the refusal.
    fn refused_at(seconds: impl Iterator<Item = u64>, wait: impl Fn(u64) -> Wait) -> Option<u64> {
        let (mut scene, mut waited) = (Scene::new(crate::fixture::view()), Waited::default());
        { seconds }.find(|&second| {
            scene.now = Duration::from_secs(second);
            waited.add(scene.seen(), wait(second)).is_err()
        })
    }

    #[test]
    fn only_progress_puts_off_a_refusal() {
        assert_eq!(refused_at(0..1000, |_| Cause::OldPlans.into()), Some(15));
        assert_eq!(refused_at(0..1000, |second| Cause::OldPlans.with_progress(second / 10)), None);
        assert_eq!(refused_at(0..1000, |second| Cause::OldPlans.with_progress(second.min(100))), Some(114));
    }

    #[test]
    fn a_request_that_goes_round_between_causes_is_refused_too() {
        let wait = |second| [Cause::OldPlans, Cause::Planning][second as usize % 2].into();
        assert_eq!(refused_at(0..1000, wait), Some(30));
    }

    #[test]
    fn a_pause_of_the_controller_counts_for_one_step() {
        assert_eq!(refused_at((0..5).chain(500..1000), |_| Cause::OldPlans.into()), Some(510));
    }
}
