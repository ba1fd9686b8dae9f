//! The members of etcd: which of them answer, and how one with an old or empty disk rejoins.
//!
//! Under its old identity such a member would vote as if it had never promised anything, or panic when the leader
//! refers to entries that it has lost. So it is removed, added again as a learner, and promoted once it has caught up.

use std::collections::BTreeMap;
use std::fs::{self, File, TryLockError};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::time::Duration;

use bytes::Bytes;
use retune_protocol::status::{StoreMember, StoreMemberState};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};
use tonic::Status;

use super::StoreError;
use super::etcd_client::{EtcdAccess, EtcdClient, without_scheme};
use super::etcd_messages::{Keys, Member, Operation, Transaction};
use super::etcd_repair::{Verdict, verify};

/// etcd allows a change of members only after the voters have been in touch for some seconds.
const CHANGE_TIMEOUT: Duration = Duration::from_secs(60);
const RETRY_INTERVAL: Duration = Duration::from_millis(200);

#[derive(Debug, thiserror::Error)]
pub enum RejoinError {
    #[error(transparent)]
    Store(#[from] StoreError),
    #[error("etcd has no member `{name}`; it has {known}")]
    Unknown { name: String, known: String },
    #[error("etcd member `{0}` is running; stop it first, unless you meant another member")]
    Running(String),
    #[error("an etcd is running on {}; stop it first", .0.display())]
    InUse(PathBuf),
    #[error("etcd allows one learner at a time, and {0} is one; let it catch up, or drop it if it is gone")]
    OtherLearner(String),
    #[error("this member has been dropped from etcd; stop it, or empty {} to add it again", .0.display())]
    Dropped(PathBuf),
    #[error(
        "the other members have damaged records of the cluster {0:?}, and this one may have the only sound copy"
    )]
    OthersDamaged(String),
    #[error("cannot set aside {}: {reason}", path.display())]
    Data { path: PathBuf, reason: io::Error },
    #[error("etcd refuses or does not answer ({0}); most of its members must be up")]
    Refused(String),
}

/// The members that answered a survey, each with its name, its id and a connection.
#[derive(Clone, Default)]
pub struct Respondents(Vec<(String, u64, EtcdClient)>);

impl Respondents {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Asks them again, and marks those as down that no longer answer. Others may be frozen, and are not waited for.
    pub async fn recheck(self, members: &mut [StoreMember]) {
        for member in members.iter_mut().filter(|it| self.0.iter().all(|(name, ..)| *name != it.name)) {
            member.state = StoreMemberState::Down;
        }
        let mut probes = JoinSet::from_iter(self.0.into_iter().map(|(name, id, mut client)| async move {
            (client.member_id().await.ok() != Some(id)).then_some(name)
        }));
        while let Some(Ok(ended)) = probes.join_next().await {
            for member in members.iter_mut().filter(|it| Some(&it.name) == ended.as_ref()) {
                member.state = StoreMemberState::Down;
            }
        }
    }
}

pub struct EtcdMembers {
    access: EtcdAccess,
    client: EtcdClient,
}

impl EtcdMembers {
    pub fn new(access: EtcdAccess) -> Result<EtcdMembers, StoreError> {
        Ok(EtcdMembers { client: EtcdClient::new(&access)?, access })
    }

    /// The state of every member, or `None` if the one that was asked for the list did not answer.
    ///
    /// A member that fails as it rejoins may be on no list. So if there are fewer members than we have addresses, those
    /// that belong to none count as down.
    pub async fn survey(&mut self) -> Option<(Vec<StoreMember>, Respondents)> {
        let members = self.client.members().await.ok()?;
        let answering = answering(&self.access, &members).await;
        let describe = |member: &Member| StoreMember {
            name: member.label().into(),
            state: match (answering.values().any(|(id, _)| *id == member.id), member.is_learner) {
                (false, _) => StoreMemberState::Down,
                (true, true) => StoreMemberState::Learner,
                (true, false) => StoreMemberState::Up,
            },
        };
        let is_unlisted = |address: &&String| {
            let mut advertised = members.iter().flat_map(|member| &member.client_urls);
            members.len() < self.access.members.len()
                && !answering.contains_key(*address)
                && !advertised.any(|url| without_scheme(url) == without_scheme(address))
        };
        let unlisted = self.access.members.iter().filter(is_unlisted);
        let unlisted =
            unlisted.map(|address| StoreMember { name: address.clone(), state: StoreMemberState::Down });
        let respondents = members.iter().filter_map(|member| {
            let (id, client) = answering.values().find(|(id, _)| *id == member.id)?;
            Some((member.label().into(), *id, client.clone()))
        });
        Some((members.iter().map(describe).chain(unlisted).collect(), Respondents(respondents.collect())))
    }

    /// Whether the members that run have a leader. Only then does one of them answer a read.
    pub async fn has_majority(&self) -> bool {
        let probes = self.access.members.iter().map(|url| {
            let access = self.access.only(url);
            async move { EtcdClient::new(&access).ok()?.probe_leader().await.ok() }
        });
        probes.collect::<JoinSet<_>>().join_all().await.iter().any(Option::is_some)
    }

    /// The peer URL of a member that is down, given its name or that URL. A URL need not be listed, because an
    /// earlier attempt may have been cut short just after it removed the member.
    pub async fn find_stopped(&mut self, name: &str) -> Result<String, RejoinError> {
        let members = self.retry(async |client| client.members().await).await?;
        match members.iter().find(|member| member.name == name || member.has_peer_url(name)) {
            Some(member)
                if answering(&self.access, &members).await.values().any(|(id, _)| *id == member.id) =>
            {
                Err(RejoinError::Running(name.into()))
            }
            Some(member) => Ok(member.peer_urls.join(",")),
            None if name.contains("://") => Ok(name.into()),
            None => {
                let known: Vec<_> = members.iter().map(Member::label).collect();
                Err(RejoinError::Unknown { name: name.into(), known: known.join(", ") })
            }
        }
    }

    /// Whether somebody has removed the member that `data_dir` belongs to, other than by [`Self::readmit`].
    pub async fn was_dropped(&mut self, peer_urls: &str, data_dir: &Path) -> Result<bool, RejoinError> {
        let mark = self.retry(async |client| client.read(Keys::one(mark_of(peer_urls))).await).await?;
        let is_listed = self.retry(async |client| find(client, peer_urls).await).await?.is_some();
        Ok(!is_listed && mark.entries.is_empty() && data_dir.join("member").exists())
    }

    /// Fails if another member is a learner. [`Self::readmit`] could then remove this one, but not add it again.
    pub async fn check_no_other_learner(&mut self, peer_urls: &str) -> Result<(), RejoinError> {
        let members = self.retry(async |client| client.members().await).await?;
        let other = members.iter().find(|member| member.is_learner && !is_at(member, peer_urls));
        other.map_or(Ok(()), |other| Err(RejoinError::OtherLearner(other.label().into())))
    }

    /// The `--initial-cluster` for the learner of this name, which etcd demands to be exactly its present members.
    /// `None` if the member that was asked did not answer, or does not list the learner.
    pub async fn initial_cluster(&mut self, name: &str, peer_urls: &str) -> Option<String> {
        let members = self.client.members().await.ok()?;
        let own = members.iter().find(|member| is_at(member, peer_urls))?;
        // Only the learner's own name counts, and another member may have none yet.
        let name =
            |member: &Member| if member.id == own.id { name.into() } else { format!("{:x}", member.id) };
        let entries =
            members.iter().flat_map(|it| it.peer_urls.iter().map(|url| format!("{}={url}", name(it))));
        Some(entries.collect::<Vec<_>>().join(","))
    }

    /// Replaces a stopped member with a learner, which is then to be started with `--initial-cluster-state existing`.
    ///
    /// Its data is touched only once a majority with sound records has agreed to go on without it, and even then is
    /// only moved, to [`set_aside_in`]. `peer_urls` are separated by commas, as on etcd's command line.
    pub async fn readmit(&mut self, peer_urls: &str, data_dir: &Path) -> Result<(), RejoinError> {
        check_stopped(data_dir)?;
        let at_data = |reason| RejoinError::Data { path: data_dir.join("member"), reason };
        let access = self.access.clone();
        // Before the mark too, which would make a later drop of the running member look like a rejoin.
        self.retry(async |client| Predecessor::find(client, &access, peer_urls).await)
            .await?
            .check_not_running()?;
        if let Verdict::BeyondRepair(cluster) =
            self.retry(async |client| verify(client, &access, peer_urls).await).await?
        {
            return Err(RejoinError::OthersDamaged(cluster));
        }
        self.apply(Operation::put(mark_of(peer_urls), Bytes::new())).await?;
        self.retry(async |client| {
            let old = Predecessor::find(client, &access, peer_urls).await?;
            if let Predecessor::Stopped { id } = old {
                client.remove_member(id).await?;
            }
            Ok(old)
        })
        .await?
        .check_not_running()?;
        set_aside(data_dir).map_err(at_data)?;
        self.retry(async |client| match find(client, peer_urls).await? {
            // An earlier try got through, although its answer did not.
            Some(new) if new.is_learner && new.name.is_empty() => Ok(()),
            _ => client.add_learner(peer_urls.split(',').map(String::from).collect()).await,
        })
        .await?;
        self.apply(Operation::delete(mark_of(peer_urls))).await
    }

    /// Gives a learner its vote, which etcd refuses until the learner has caught up.
    ///
    /// `on_refusal` runs between attempts. It can restart the learner's process, or give up by returning an error.
    pub async fn promote<E>(
        &mut self,
        peer_urls: &str,
        mut on_refusal: impl AsyncFnMut(&mut Self, RejoinError) -> Result<(), E>,
    ) -> Result<(), E> {
        while let Err(refusal) = self.try_promote(peer_urls).await {
            sleep(RETRY_INTERVAL).await;
            on_refusal(self, refusal).await?;
        }
        Ok(())
    }

    async fn try_promote(&mut self, peer_urls: &str) -> Result<(), RejoinError> {
        let attempt = async {
            match find(&mut self.client, peer_urls).await? {
                Some(member) if member.is_learner => self.client.promote_member(member.id).await,
                Some(_) => Ok(()),
                None => Err(Status::not_found("the member is not listed")),
            }
        };
        attempt.await.map_err(|status| RejoinError::Refused(status.message().into()))
    }

    async fn apply(&mut self, operation: Operation) -> Result<(), RejoinError> {
        let transaction = Transaction { conditions: Vec::new(), operations: vec![operation] };
        self.retry(async |client| client.transact(transaction.clone()).await).await.map(drop)
    }

    async fn retry<T>(
        &mut self,
        attempt: impl AsyncFn(&mut EtcdClient) -> Result<T, Status>,
    ) -> Result<T, RejoinError> {
        let deadline = Instant::now() + CHANGE_TIMEOUT;
        loop {
            match attempt(&mut self.client).await {
                Ok(answer) => return Ok(answer),
                Err(status) if Instant::now() > deadline => {
                    return Err(RejoinError::Refused(status.message().into()));
                }
                Err(_) => sleep(RETRY_INTERVAL).await,
            }
        }
    }
}

/// Fails if an etcd is running on the folder. It then holds a lock on its database.
pub fn check_stopped(data_dir: &Path) -> Result<(), RejoinError> {
    match File::open(data_dir.join("member/snap/db")).map(|database| database.try_lock_shared()) {
        Ok(Err(TryLockError::WouldBlock)) => Err(RejoinError::InUse(data_dir.into())),
        _ => Ok(()),
    }
}

/// Where [`EtcdMembers::readmit`] leaves a member's old data.
pub fn set_aside_in(data_dir: &Path) -> PathBuf {
    data_dir.join("member.old")
}

/// A key that exists from just before a member is removed in order to rejoin, until it has been added again.
/// On the member's own disk, an old copy would lose it.
fn mark_of(peer_urls: &str) -> String {
    format!("retune-rejoining/{peer_urls}")
}

fn set_aside(data_dir: &Path) -> io::Result<()> {
    let (data, aside) = (data_dir.join("member"), set_aside_in(data_dir));
    if !data.try_exists()? {
        return Ok(());
    }
    match fs::remove_dir_all(&aside) {
        Err(error) if error.kind() != ErrorKind::NotFound => Err(error),
        _ => fs::rename(data, aside),
    }
}

/// Asks at the addresses that we were given and at those that members advertise. Either may be incomplete.
/// Returns the member that answers at each.
async fn answering(access: &EtcdAccess, members: &[Member]) -> BTreeMap<String, (u64, EtcdClient)> {
    let probes = access.urls_with(members).into_iter().map(|url| {
        let access = access.only(&url);
        async move {
            let mut client = EtcdClient::new(&access).ok()?;
            Some((url, (client.member_id().await.ok()?, client)))
        }
    });
    probes.collect::<JoinSet<_>>().join_all().await.into_iter().flatten().collect()
}

/// What a rejoin finds in the place of its member.
enum Predecessor {
    Unlisted,
    Stopped { id: u64 },
    Running { name: String },
}

impl Predecessor {
    /// Fails unless most of the other voters answer. A member that we cannot reach may yet run, and help to commit
    /// a removal that leaves no majority.
    async fn find(client: &mut EtcdClient, access: &EtcdAccess, peer_urls: &str) -> Result<Self, Status> {
        let members = client.members().await?;
        let Some(old) = members.iter().find(|member| is_at(member, peer_urls)) else {
            return Ok(Self::Unlisted);
        };
        let answering = answering(access, &members).await;
        let answers = |member: &Member| answering.values().any(|(id, _)| *id == member.id);
        if answers(old) {
            return Ok(Self::Running { name: old.label().into() });
        }
        let voters = members.iter().filter(|it| !it.is_learner && it.id != old.id);
        if 2 * voters.clone().filter(|it| answers(it)).count() <= voters.count() {
            return Err(Status::unavailable("too few of the other members answer"));
        }
        Ok(Self::Stopped { id: old.id })
    }

    fn check_not_running(self) -> Result<(), RejoinError> {
        if let Self::Running { name } = self { Err(RejoinError::Running(name)) } else { Ok(()) }
    }
}

async fn find(client: &mut EtcdClient, peer_urls: &str) -> Result<Option<Member>, Status> {
    let members = client.members().await?;
    Ok(members.into_iter().find(|member| is_at(member, peer_urls)))
}

fn is_at(member: &Member, peer_urls: &str) -> bool {
    peer_urls.split(',').any(|url| member.has_peer_url(url))
}
