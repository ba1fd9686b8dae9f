//! The control store: records by key, which only the leading controller may change.
//!
//! A controller campaigns until it is elected, and is then given every record. Each of its commits is
//! applied whole, in order and at most once. Once another has been elected, no commit of the old leader
//! is applied, however long it was delayed. The store has a thread to itself, so that a slow disk does
//! not hold up the controller, nor a busy controller lose its office.

mod embedded;
mod embedded_file;
mod embedded_replica;
mod etcd;
mod etcd_client;
mod etcd_copies;
mod etcd_members;
mod etcd_messages;
mod etcd_patches;
mod etcd_repair;
mod etcd_seal;

use std::path::PathBuf;
use std::time::Duration;

pub use etcd_client::{EtcdAccess, EtcdTls};
pub use etcd_members::{EtcdMembers, RejoinError, Respondents, check_stopped, set_aside_in};
use retune_protocol::status::StoreMember;
use retune_protocol::view::View;
use tokio::sync::{mpsc, oneshot, watch};

/// Longer than a rival waits before it takes over.
const STAND_ASIDE: Duration = Duration::from_secs(3);

const SURVEY_INTERVAL: Duration = Duration::from_secs(2);

/// Keys and their values.
pub type Records = Vec<(String, Vec<u8>)>;

#[derive(Debug, thiserror::Error)]
pub enum StoreError {
    #[error("the control store {} is in use by another controller", .0.display())]
    InUse(PathBuf),
    #[error("the control store {} failed: {reason}", path.display())]
    Embedded { path: PathBuf, reason: redb::Error },
    #[error(
        "the copies of the control store in {0:?} have different histories; move away the one that does not belong \
         to these nodes"
    )]
    Diverged(Vec<PathBuf>),
    #[error(
        "the control store {} has commits that this controller lacks; start it again to compare the copies",
        .0.display()
    )]
    UnknownCommits(PathBuf),
    #[error(
        "node {node:?} remembers a commit that the usable copy of the control store lacks; bring back the other copy, \
         which is the newer"
    )]
    Outdated { node: String },
    #[error("cannot use etcd: {0}")]
    Etcd(String),
}

/// Why the newest copy of an embedded store may be old.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Doubt {
    /// The other is empty or cannot be read, and may have been the newer.
    LoneCopy,
    /// The other is sound but older. A crash within a commit leaves it so, but so does a disk that has gone back.
    CopiesDiffer,
}

#[derive(Debug)]
pub enum StoreEvent {
    /// Only one copy of an embedded store has this view, so it may be old. The store waits for the confirmation.
    Unconfirmed(Box<View>, Doubt, oneshot::Sender<()>),
    /// What another controller has committed lately. It is good only for preparing to lead.
    Preview(Box<View>),
    Elected(Records),
    /// The oldest commit not yet reported is durable.
    Committed,
    /// Commits that were not reported may or may not have been applied. The store campaigns again.
    Deposed,
}

/// Why a term of office ended.
enum Ousted {
    Deposed,
    StoodAside,
    Failed(StoreError),
}

enum Order {
    Commit(Records),
    StandAside,
}

trait Backend {
    /// Whether any other controller could lead.
    const HAS_RIVALS: bool;

    /// Returns once this controller leads.
    async fn campaign(&mut self, report: impl Fn(StoreEvent)) -> Result<Records, StoreError>;

    async fn commit(&mut self, changes: Records) -> Result<(), Ousted>;

    /// Returns when it is time to [`Backend::renew`].
    async fn renewal_due(&self);

    async fn renew(&mut self) -> Result<(), Ousted>;
}

/// Dropping it resigns.
pub struct Store {
    /// Each with the term in which it was made. As short as the controller keeps it.
    orders: mpsc::UnboundedSender<(u64, Order)>,
    events: mpsc::UnboundedReceiver<Result<StoreEvent, StoreError>>,
    members: watch::Receiver<Vec<StoreMember>>,
    respondents: watch::Receiver<Respondents>,
    term: u64,
    has_rivals: bool,
}

impl Store {
    /// A file in `dir`, and a copy of it in `mirror`, for a cluster with a single controller.
    pub fn embedded(dir: PathBuf, mirror: Option<PathBuf>) -> Store {
        Store::spawn(None, move |failed| {
            Ok(embedded::Embedded::new([dir].into_iter().chain(mirror).collect(), failed))
        })
    }

    /// Controllers that give the same `cluster` share records. `controller` must be unique among them.
    pub fn etcd(access: EtcdAccess, cluster: &str, controller: &str) -> Store {
        let (cluster, controller) = (cluster.to_owned(), controller.to_owned());
        Store::spawn(Some(access.clone()), move |_| etcd::Etcd::new(&access, &cluster, controller))
    }

    /// The members of etcd, as they were last seen. Of an embedded store, the copies that have failed.
    pub fn members(&self) -> watch::Receiver<Vec<StoreMember>> {
        let mut members = self.members.clone();
        members.mark_changed();
        members
    }

    pub fn respondents(&self) -> Respondents {
        self.respondents.borrow().clone()
    }

    pub fn commit(&self, changes: Records) {
        let _ = self.orders.send((self.term, Order::Commit(changes)));
    }

    /// Ends this term and gives the rivals a head start, if there can be any.
    pub fn stand_aside(&self) {
        let _ = self.orders.send((self.term, Order::StandAside));
    }

    /// Returns once a rival has had time to take over. A controller that came back sooner would be elected again.
    pub async fn resign(self) {
        let has_rivals = self.has_rivals;
        drop(self);
        if has_rivals {
            tokio::time::sleep(STAND_ASIDE).await;
        }
    }

    /// Loses nothing if cancelled. An error is the last thing that a store says.
    pub async fn next(&mut self) -> Result<StoreEvent, StoreError> {
        let event = self.events.recv().await.expect("the store's thread has ended")?;
        self.term += u64::from(matches!(event, StoreEvent::Elected(_)));
        Ok(event)
    }

    fn spawn<B: Backend>(
        etcd: Option<EtcdAccess>,
        open: impl FnOnce(watch::Sender<Vec<StoreMember>>) -> Result<B, StoreError> + Send + 'static,
    ) -> Store {
        let (orders, mut pending) = mpsc::unbounded_channel();
        let (report, events) = mpsc::unbounded_channel();
        let (surveys, members) = watch::channel(Vec::new());
        let (answered, respondents) = watch::channel(Respondents::default());
        std::thread::spawn(move || {
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
            runtime.expect("cannot start a runtime").block_on(async {
                if let Some(Ok(etcd)) = etcd.map(EtcdMembers::new) {
                    tokio::spawn(keep_surveying(etcd, surveys.clone(), answered));
                }
                let terms =
                    async { serve(open(surveys)?, &mut pending, |event| _ = report.send(Ok(event))).await };
                tokio::select! {
                    Err(error) = terms => drop(report.send(Err(error))),
                    _ = report.closed() => {}
                }
            })
        });
        Store { orders, events, members, respondents, term: 0, has_rivals: B::HAS_RIVALS }
    }
}

async fn keep_surveying(
    mut etcd: EtcdMembers,
    surveys: watch::Sender<Vec<StoreMember>>,
    answered: watch::Sender<Respondents>,
) {
    loop {
        if let Some((members, respondents)) = etcd.survey().await {
            answered.send_replace(respondents);
            surveys.send_replace(members);
        }
        tokio::time::sleep(SURVEY_INTERVAL).await;
    }
}

async fn serve<B: Backend>(
    mut backend: B,
    orders: &mut mpsc::UnboundedReceiver<(u64, Order)>,
    report: impl Fn(StoreEvent),
) -> Result<(), StoreError> {
    for term in 1.. {
        report(StoreEvent::Elected(backend.campaign(&report).await?));
        let ousted = loop {
            let step = tokio::select! {
                Some((made_in, order)) = orders.recv() => match order {
                    _ if made_in != term => Ok(()),
                    Order::Commit(changes) => backend.commit(changes).await.map(|()| report(StoreEvent::Committed)),
                    Order::StandAside => if B::HAS_RIVALS { Err(Ousted::StoodAside) } else { Ok(()) },
                },
                _ = backend.renewal_due() => backend.renew().await,
            };
            if let Err(ousted) = step {
                break ousted;
            }
        };
        match ousted {
            Ousted::Deposed => report(StoreEvent::Deposed),
            Ousted::StoodAside => {
                report(StoreEvent::Deposed);
                tokio::time::sleep(STAND_ASIDE).await;
            }
            Ousted::Failed(error) => return Err(error),
        }
    }
    Ok(())
}
