//! Asks the leader how things stand, for all callers together, and remembers the last minutes.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex};
use std::time::{Duration, SystemTime};

use retune_client::status::{Decision, Status};
use retune_client::{Client, ClusterFile};
use retune_compiler::Compiled;
use retune_formats::history::History;
use serde::Serialize;
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep, sleep_until, timeout, timeout_at};

use crate::problem::{Answer, Problem};

/// However many callers there are, the leader is asked no more often than this.
const SHORTEST_GAP: Duration = Duration::from_millis(200);
const LONGEST_GAP: Duration = Duration::from_secs(1);
/// After this, callers are told that there is no leader.
const PATIENCE: Duration = Duration::from_secs(3);
const HISTORY_SECONDS: usize = 600;

pub struct Sight {
    pub status: Status,
    /// `None` while the control store hangs.
    pub why: Option<Vec<Decision>>,
    pub plan: Option<Arc<Compiled>>,
    pub statements: Option<retune_client::Statements>,
    pub tables: Option<History>,
}

#[derive(Clone, Serialize)]
pub struct Moment {
    /// Seconds since 1970.
    time: u64,
    ingest_rate: f64,
    output_rate: f64,
    delay_seconds: f64,
    backlog_bytes: u64,
    single_copies: u64,
}

pub struct Monitor {
    wanted: Notify,
    /// With the time at which it was asked for.
    newest: watch::Sender<(Instant, Answer<Arc<Sight>>)>,
    history: Mutex<VecDeque<Moment>>,
}

impl Monitor {
    pub fn start(cluster: ClusterFile) -> Arc<Monitor> {
        let newest = watch::Sender::new((Instant::now(), Err(no_leader())));
        let monitor = Arc::new(Monitor { wanted: Notify::new(), newest, history: Mutex::default() });
        let this = monitor.clone();
        tokio::spawn(async move {
            // A client gives up for good if, say, the first controller that it meets is of another release.
            loop {
                let Err(error) = this.follow(&cluster).await;
                this.tell(Instant::now(), Err(error.into()));
                sleep(LONGEST_GAP).await;
            }
        });
        monitor
    }

    /// Never older than this call, so that a caller sees what its own orders have done, unless its status is unconfirmed.
    pub async fn look(&self) -> Answer<Arc<Sight>> {
        let (now, mut newest) = (Instant::now(), self.newest.subscribe());
        self.wanted.notify_one();
        newest.wait_for(|(asked, _)| *asked > now).await.expect("we hold the sender").1.clone()
    }

    /// One for each second in which a leader answered, oldest first.
    pub fn history(&self) -> VecDeque<Moment> {
        self.history.lock().unwrap().clone()
    }

    async fn follow(&self, cluster: &ClusterFile) -> retune_client::Result<std::convert::Infallible> {
        let mut client = Client::new(cluster)?;
        client.patience = Duration::MAX;
        loop {
            let asked = Instant::now();
            let mut answers = std::pin::pin!(client.overview());
            let (status, why) = loop {
                match timeout(PATIENCE, &mut answers).await {
                    Ok(answers) => break answers?,
                    Err(_) => self.tell(Instant::now(), Err(no_leader())),
                }
            };
            self.remember(&status);
            let (plan, statements, tables) =
                (client.plan(), client.statements().ok(), client.known_history());
            let sight = Sight { status, why, plan, statements, tables };
            self.tell(asked, Ok(Arc::new(sight)));
            sleep_until(asked + SHORTEST_GAP).await;
            let _ = timeout_at(asked + LONGEST_GAP, self.wanted.notified()).await;
        }
    }

    fn tell(&self, asked: Instant, sight: Answer<Arc<Sight>>) {
        self.newest.send_modify(|newest| *newest = (asked, sight));
    }

    fn remember(&self, status: &Status) {
        let (time, mut history) = (unix_seconds(), self.history.lock().unwrap());
        if history.back().is_some_and(|last| last.time == time) {
            return;
        }
        let run = status.run.clone().unwrap_or_default();
        history.push_back(Moment {
            time,
            ingest_rate: run.ingest_rate,
            output_rate: run.output_rate,
            delay_seconds: run.delay_seconds,
            backlog_bytes: run.backlog_bytes,
            single_copies: status.single_copies,
        });
        if history.len() > HISTORY_SECONDS {
            history.pop_front();
        }
    }
}

fn unix_seconds() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs()
}

fn no_leader() -> Problem {
    Problem::unavailable("no leading controller answers")
}
