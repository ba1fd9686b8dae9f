//! Starts one member of an etcd that spans several machines, but never with a vote on a disk that may be old.
//!
//! If the others have a majority, the member rejoins as a learner. If they have none, the guards of all members compare
//! their logs, and the oldest waits for the rest, as with `retune up`. While any guard is out of reach nobody can tell,
//! since only that member may still have what an old disk has lost. So the member waits, unless a person vouches for it.
//!
//! While one of three rejoins there are only two voters. If one of those loses its disk, or two of three do, see [`Impasse`].
//! If the oldest waits for a member whose etcd cannot start, see [`may_give_way`].

use std::fs::{self, File};
use std::path::PathBuf;
use std::process::ExitStatus;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use retune_controller::store::{EtcdAccess, EtcdMembers, RejoinError, check_stopped, set_aside_in};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpListener;
use tokio::process::{Child, Command};
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep, timeout};

use super::SNAPSHOT_COUNT;
use super::reports::{Impasse, Report, learner_ahead, may_give_way, must_wait};
use super::wal::LogEnd;
use crate::{Error, Result, at};

const RETRY_INTERVAL: Duration = Duration::from_millis(300);
/// How often a learner asks the other guards for their logs. Most rejoins are over sooner.
const IMPASSE_INTERVAL: Duration = Duration::from_secs(2);
const ANSWER_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_ANSWER_BYTES: u64 = 4096;
/// Reading a log takes time, so callers who come this close together share one reading.
const READING_LASTS: Duration = Duration::from_millis(200);
/// In the data folder, from when the member is a learner until it votes again.
const REJOINING: &str = "rejoining";
/// In the data folder, a person's word that the disk is as the member left it. It is good for the start that is waiting.
const TRUSTED: &str = "trust-this-disk";
/// The same word about the disk of the only other voter, in an [`Impasse`].
const OTHER_TRUSTED: &str = "trust-the-other-voter";
/// In the data folder, data in which no log could be read, until the member has caught up without them.
const UNREAD: &str = "member.unread";
/// In the data folder, how many starts in a row have failed while another member waited for this one.
const FAILED_STARTS: &str = "failed-starts";
/// In the data folder, from when the others need no longer wait for this member until there is a majority.
const GAVE_WAY: &str = "gave-way";
/// Fewer failures may have a passing cause, such as a port that is still taken.
const MAX_FAILED_STARTS: u32 = 3;
/// How long another member's etcd must run before it is taken to have started.
const STEADY_AFTER: Duration = Duration::from_secs(3);

/// etcd with a vote, or why the member has to wait.
type Outcome = std::result::Result<Child, String>;

pub struct Guard {
    pub name: String,
    pub data_dir: PathBuf,
    /// The name and peer URL of every member.
    pub cluster: Vec<(String, String)>,
    /// Where the guard of every member listens.
    pub guards: Vec<String>,
    pub access: EtcdAccess,
    /// For etcd, besides those that follow from the above.
    pub flags: Vec<String>,
}

impl Guard {
    /// Returns once etcd has ended. Dropping it kills etcd.
    pub async fn run(&self, listener: TcpListener) -> Result<ExitStatus> {
        let own = self.cluster.iter().find(|(name, _)| *name == self.name);
        let (_, peer_url) =
            own.ok_or_else(|| RejoinError::Unknown { name: self.name.clone(), known: self.list() })?;
        fs::create_dir_all(&self.data_dir).map_err(at(&self.data_dir))?;
        check_stopped(&self.data_dir)?;
        let is_running = AtomicBool::new(false);
        let member = async {
            let mut etcd = self.admit(peer_url, &is_running).await?;
            is_running.store(true, Ordering::Relaxed);
            let status = etcd.wait().await.map_err(at(&self.data_dir))?;
            is_running.store(false, Ordering::Relaxed);
            if status.code().is_some_and(|code| code != 0) {
                self.note_failure().await?;
            }
            Ok(status)
        };
        tokio::select! { status = member => status, never = self.answer(listener, &is_running) => never }
    }

    /// Gives up the member's vote if its etcd keeps failing, and that keeps the other two from forming a majority.
    async fn note_failure(&self) -> Result<()> {
        let (count, began) = (self.data_dir.join(FAILED_STARTS), Instant::now());
        while began.elapsed() < STEADY_AFTER {
            sleep(RETRY_INTERVAL).await;
            if !self.reports().await.is_ok_and(|reports| may_give_way(&reports, &self.name)) {
                let _ = fs::remove_file(count);
                return Ok(());
            }
        }
        let earlier: u32 = fs::read_to_string(&count).ok().and_then(|text| text.parse().ok()).unwrap_or(0);
        if earlier < MAX_FAILED_STARTS - 1 {
            return fs::write(&count, (earlier + 1).to_string()).map_err(at(&count));
        }
        tracing::warn!(
            "etcd keeps failing, so this member gives up its vote, and lets the others form a majority"
        );
        let _ = fs::remove_file(count);
        self.mark(GAVE_WAY).map(drop)
    }

    fn mark(&self, name: &str) -> Result<PathBuf> {
        let marker = self.data_dir.join(name);
        File::create(&marker).and_then(|_| File::open(&self.data_dir)?.sync_all()).map_err(at(&marker))?;
        Ok(marker)
    }

    /// Returns etcd once it has a vote.
    async fn admit(&self, peer_url: &str, is_running: &AtomicBool) -> Result<Child> {
        let mut members = EtcdMembers::new(self.access.clone()).map_err(RejoinError::from)?;
        let mut told = String::new();
        // One that is there already may have come back with an old copy of the disk.
        let _ = [TRUSTED, OTHER_TRUSTED].map(|word| fs::remove_file(self.data_dir.join(word)));
        loop {
            let is_trusted = fs::remove_file(self.data_dir.join(TRUSTED)).is_ok();
            let outcome = if members.has_majority().await {
                match self.rejoin(&mut members, peer_url).await {
                    Ok(()) => self.learn(&mut members, peer_url, is_running).await?,
                    Err(
                        error @ (RejoinError::Refused(_)
                        | RejoinError::OtherLearner(_)
                        | RejoinError::Dropped(_)),
                    ) => Err(error.to_string()),
                    Err(RejoinError::OthersDamaged(_)) if is_trusted => {
                        self.start_trusted(&mut members, peer_url, is_running).await?
                    }
                    Err(error @ RejoinError::OthersDamaged(_)) => Err(format!(
                        "{error}. A leading controller repairs them. If there is none, and you are sure that this \
                         disk was never put back from a copy, create {}",
                        self.data_dir.join(TRUSTED).display()
                    )),
                    Err(error) => return Err(error.into()),
                }
            } else if is_trusted {
                self.start_trusted(&mut members, peer_url, is_running).await?
            } else {
                match self.reports().await {
                    Ok(reports) if self.has_given_way() => {
                        self.take_vote_back(&members, &reports, is_running).await?
                    }
                    Ok(reports) => self.compare_logs(&members, &reports).await?,
                    Err(obstacle) => Err(obstacle),
                }
            };
            let obstacle = match outcome {
                Ok(etcd) => return Ok(etcd),
                Err(obstacle) => obstacle,
            };
            if obstacle != told {
                tracing::warn!("not starting yet: {obstacle}");
                told = obstacle;
            }
            sleep(RETRY_INTERVAL).await;
        }
    }

    async fn start_trusted(
        &self,
        members: &mut EtcdMembers,
        peer_url: &str,
        is_running: &AtomicBool,
    ) -> Result<Outcome> {
        tracing::warn!("starting on this disk, since `{TRUSTED}` vouches for it");
        if self.data_dir.join(REJOINING).exists() {
            self.learn(members, peer_url, is_running).await
        } else {
            let _ = fs::remove_file(self.data_dir.join(GAVE_WAY));
            self.start("existing", &self.list()).map(Ok)
        }
    }

    async fn rejoin(
        &self,
        members: &mut EtcdMembers,
        peer_url: &str,
    ) -> std::result::Result<(), RejoinError> {
        // A member that is dropped exits, and its supervisor starts it again.
        if members.was_dropped(peer_url, &self.data_dir).await? {
            return Err(RejoinError::Dropped(self.data_dir.clone()));
        }
        members.check_no_other_learner(peer_url).await?;
        members.readmit(peer_url, &self.data_dir).await?;
        tracing::info!("the other members have a majority, so this one rejoins as a learner");
        Ok(())
    }

    async fn learn(
        &self,
        members: &mut EtcdMembers,
        peer_url: &str,
        is_running: &AtomicBool,
    ) -> Result<Outcome> {
        let marker = self.mark(REJOINING)?;
        let _ = fs::remove_file(self.data_dir.join(GAVE_WAY));
        is_running.store(true, Ordering::Relaxed);
        let mut etcd = None;
        let is_promoted = tokio::select! {
            promoted = self.await_promotion(members, peer_url, &mut etcd) => promoted.map(|()| true)?,
            impasse = self.await_impasse() => impasse.map(|()| false)?,
        };
        let Some(etcd) = etcd.take_if(|_| is_promoted) else {
            if let Some(mut etcd) = etcd {
                etcd.kill().await.map_err(at(&self.data_dir))?;
            }
            is_running.store(false, Ordering::Relaxed);
            return Ok(Err("a voter has lost its disk, and must catch up first".into()));
        };
        fs::remove_file(&marker)
            .and_then(|()| File::open(&self.data_dir)?.sync_all())
            .map_err(at(&marker))?;
        let _ = fs::remove_dir_all(set_aside_in(&self.data_dir));
        tracing::info!("it has caught up, and votes again");
        Ok(Ok(etcd))
    }

    async fn await_promotion(
        &self,
        members: &mut EtcdMembers,
        peer_url: &str,
        etcd: &mut Option<Child>,
    ) -> Result<()> {
        let etcd = etcd.insert(self.start_learner(members, peer_url).await?);
        // It exits if the member that it asks has yet to hear that it was added.
        let keep_running = async |members: &mut EtcdMembers, _| {
            if etcd.try_wait().map_err(at(&self.data_dir))?.is_some() {
                *etcd = self.start_learner(members, peer_url).await?;
            }
            Ok(())
        };
        members.promote(peer_url, keep_running).await
    }

    async fn await_impasse(&self) -> Result<()> {
        let members = EtcdMembers::new(self.access.clone()).map_err(RejoinError::from)?;
        loop {
            sleep(IMPASSE_INTERVAL).await;
            if self.reports().await.is_ok_and(|reports| Impasse::among(&reports).is_some())
                && !members.has_majority().await
            {
                return Ok(());
            }
        }
    }

    /// Starts the member if the logs allow it, although the others have no majority.
    async fn compare_logs(&self, members: &EtcdMembers, reports: &[Report]) -> Result<Outcome> {
        let impasse = Impasse::among(reports);
        if let Some(Impasse { learner, empty }) = impasse
            && learner.name == self.name
            && !learner.is_rejoining
        {
            return Ok(Err(format!(
                "two of three members are empty, and this one rejoins last; first create `{OTHER_TRUSTED}` in the data \
                 folder of {}, whose log says more",
                empty.name
            )));
        }
        if let Some(Impasse { learner, empty }) = impasse
            && empty.name == self.name
            && !learner.is_running
        {
            let word = self.data_dir.join(OTHER_TRUSTED);
            if !word.exists() {
                let cause = match learner.is_rejoining {
                    true => "this member is empty, and only one other has a vote",
                    false => {
                        "two of three members are empty, and the third may lack the last commits. Bring back either \
                              disk if you can. If not, go on from the third"
                    }
                };
                return Ok(Err(format!(
                    "{cause}; if you are sure that its disk was not put back from a copy, create {}",
                    word.display()
                )));
            }
            let outcome = self.start_empty(members, &learner.name).await?;
            return Ok(outcome.inspect(|_| _ = fs::remove_file(word)));
        }
        if must_wait(reports, &self.name) {
            if let Some(learner) = learner_ahead(reports)
                && reports.iter().all(|it| it.log != LogEnd::default())
            {
                return Ok(Err(format!(
                    "{} was rejoining, and its log is the newest, so it may have been promoted and hold a commit that \
                     the others lack; create `{TRUSTED}` in its data folder. If there is no majority a minute later, \
                     create it for the voter that waits too",
                    learner.name
                )));
            }
            return Ok(Err(
                "this member's log is the oldest, so it waits for the others to form a majority".into()
            ));
        }
        let state = if reports.iter().any(|it| it.log.has_seen_a_leader()) { "existing" } else { "new" };
        self.start(state, &self.list()).map(Ok)
    }

    /// Tries etcd again after giving way, since the cause may have passed, and the oldest may be unable to vote.
    ///
    /// The oldest may be running by now. So this takes the newest log, or the two could outvote the one that has it.
    async fn take_vote_back(
        &self,
        members: &EtcdMembers,
        reports: &[Report],
        is_running: &AtomicBool,
    ) -> Result<Outcome> {
        let own = reports.iter().find(|it| it.name == self.name).expect("it is one of the members");
        if !own.log.has_seen_a_leader() || reports.iter().any(|it| it.log > own.log) {
            return Ok(Err(format!(
                "this member gave up its vote, and another's log is newer, so it waits for the others to form a \
                 majority. If they cannot, stop the member with the oldest log, and create {}",
                self.data_dir.join(TRUSTED).display()
            )));
        }
        is_running.store(true, Ordering::Relaxed);
        let mut etcd = self.start("existing", &self.list())?;
        while etcd.try_wait().map_err(at(&self.data_dir))?.is_none() {
            if members.has_majority().await {
                let _ = fs::remove_file(self.data_dir.join(GAVE_WAY));
                return Ok(Ok(etcd));
            }
            sleep(RETRY_INTERVAL).await;
        }
        is_running.store(false, Ordering::Relaxed);
        sleep(STEADY_AFTER).await;
        Ok(Err("etcd still fails, and the others have no majority".into()))
    }

    /// Ends an [`Impasse`]. The learner may or may not have been added yet, and etcd exits unless it is given exactly
    /// its present members. So it also does if there is a member that we do not know of, whose log we have not seen.
    async fn start_empty(&self, members: &EtcdMembers, learner: &str) -> Result<Outcome> {
        let (data, unread) = (self.data_dir.join("member"), self.data_dir.join(UNREAD));
        for cluster in [self.list_of(|name| name != learner), self.list()] {
            // Only the first are kept. Any others are what a failed start has left.
            let _ = fs::rename(&data, &unread).or_else(|_| fs::remove_dir_all(&data));
            let mut etcd = self.start("existing", &cluster)?;
            while etcd.try_wait().map_err(at(&self.data_dir))?.is_none() {
                if members.has_majority().await {
                    let _ = fs::remove_dir_all(&unread);
                    tracing::info!("it has caught up with the only other voter, and votes again");
                    return Ok(Ok(etcd));
                }
                sleep(RETRY_INTERVAL).await;
            }
            if LogEnd::read(&self.data_dir) != LogEnd::default() {
                break;
            }
        }
        Ok(Err("this member is empty, and cannot yet catch up with the only other voter".into()))
    }

    /// Those of all members, or why there are none.
    async fn reports(&self) -> std::result::Result<Vec<Report>, String> {
        let mut reports = Vec::new();
        for guard in &self.guards {
            reports.extend(timeout(ANSWER_TIMEOUT, ask(guard)).await.ok().flatten());
        }
        let find = |(name, _): &(String, String)| {
            reports.iter().find(|report| report.name == *name).cloned().ok_or_else(|| {
                format!(
                    "the others have no majority, and the guard of {name} does not answer. Bring it back; or, if you are \
                     sure that this disk was never put back from a copy, create {}",
                    self.data_dir.join(TRUSTED).display()
                )
            })
        };
        let mut reports = self.cluster.iter().map(find).collect::<std::result::Result<Vec<_>, _>>()?;
        // Every guard must break a tie in the same way.
        reports.sort_by(|a, b| a.name.cmp(&b.name));
        Ok(reports)
    }

    /// Goes by etcd's list of members, since ours is behind or ahead while they are being changed.
    async fn start_learner(&self, members: &mut EtcdMembers, peer_url: &str) -> Result<Child> {
        // One that has data takes the members from them, and may be needed before anybody can answer.
        while !self.data_dir.join("member/wal").exists() {
            match members.initial_cluster(&self.name, peer_url).await {
                Some(cluster) => return self.start("existing", &cluster),
                None => sleep(RETRY_INTERVAL).await,
            }
        }
        self.start("existing", &self.list())
    }

    fn start(&self, state: &str, cluster: &str) -> Result<Child> {
        self.command(state, cluster).kill_on_drop(true).spawn().map_err(|_| Error::NoEtcd)
    }

    fn command(&self, state: &str, cluster: &str) -> Command {
        let own = self.cluster.iter().filter(|(name, _)| *name == self.name);
        let mut etcd = Command::new("etcd");
        etcd.args(["--pre-vote", "--name", &self.name, "--initial-cluster", cluster]);
        etcd.args(own.flat_map(|(_, url)| ["--initial-advertise-peer-urls", url]));
        etcd.args(["--snapshot-count", &SNAPSHOT_COUNT.to_string()]);
        // That check admits no learner while a voter is dead, although a learner does not count for a majority.
        // `EtcdMembers::readmit` checks removals itself.
        etcd.arg("--strict-reconfig-check=false");
        etcd.args(["--initial-cluster-state", state]).arg("--data-dir").arg(&self.data_dir);
        etcd.args(&self.flags);
        etcd
    }

    fn list(&self) -> String {
        self.list_of(|_| true)
    }

    fn list_of(&self, is_wanted: impl Fn(&str) -> bool) -> String {
        let wanted = self.cluster.iter().filter(|(name, _)| is_wanted(name));
        wanted.map(|(name, url)| format!("{name}={url}")).collect::<Vec<_>>().join(",")
    }

    /// From when the member has been removed and its data set aside, until it votes again.
    fn is_rejoining(&self) -> bool {
        self.data_dir.join(REJOINING).exists()
            || set_aside_in(&self.data_dir).exists() && !self.data_dir.join("member").exists()
    }

    /// The others count such a member as rejoining, but it still has its identity.
    fn has_given_way(&self) -> bool {
        self.data_dir.join(GAVE_WAY).exists() && !self.is_rejoining()
    }

    /// Tells each caller of the member's log. It reads nothing from them.
    async fn answer<T>(&self, listener: TcpListener, is_running: &AtomicBool) -> T {
        let (mut text, mut fresh_until) = (String::new(), Instant::now());
        loop {
            let Ok((mut caller, _)) = listener.accept().await else {
                sleep(RETRY_INTERVAL).await;
                continue;
            };
            if Instant::now() >= fresh_until {
                let (dir, is_rejoining) =
                    (self.data_dir.clone(), self.has_given_way() || self.is_rejoining());
                let is_running = is_running.load(Ordering::Relaxed);
                let log = spawn_blocking(move || LogEnd::read(&dir)).await.expect("reading a log panicked");
                let report = Report { name: self.name.clone(), log, is_running, is_rejoining };
                text = toml::to_string(&report).expect("a report always encodes");
                fresh_until = Instant::now() + READING_LASTS;
            }
            // It fits the socket's buffer, so no caller can make this wait.
            let _ = caller.write_all(text.as_bytes()).await;
        }
    }
}

async fn ask(guard: &str) -> Option<Report> {
    let mut text = String::new();
    retune_net::connect(guard).await.ok()?.take(MAX_ANSWER_BYTES).read_to_string(&mut text).await.ok()?;
    toml::from_str(&text).ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_member_keeps_a_short_log_unless_its_own_flags_say_otherwise() {
        let guard = Guard {
            name: "etcd1".into(),
            data_dir: PathBuf::new(),
            cluster: Vec::new(),
            guards: Vec::new(),
            access: EtcdAccess { members: Vec::new(), tls: None },
            flags: vec!["--snapshot-count".into(), "7".into()],
        };
        let command = guard.command("new", "");
        let words = Vec::from_iter(command.as_std().get_args());
        let counts = words.windows(2).filter(|pair| pair[0] == "--snapshot-count").map(|pair| pair[1]);
        assert_eq!(Vec::from_iter(counts), ["1000", "7"], "etcd goes by the last");
    }
}
