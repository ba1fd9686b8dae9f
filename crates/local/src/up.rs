//! Starts what is down and waits for it, or stops everything.

use std::collections::HashMap;
use std::io::ErrorKind;
use std::net::TcpStream;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};
use std::panic::resume_unwind;
use std::process::Child;
use std::time::{Duration, Instant};

use retune_client::Client;
use retune_net::ClusterFile;
use tokio::time::{sleep, timeout};

use crate::etcd::Rejoin;
use crate::lineup::take_turn;
use crate::{Error, Lineup, Process, Result, Role, Running, at, etcd, running};

/// How long nothing may get readier.
const PATIENCE: Duration = Duration::from_secs(60);
/// A process can fail at first because the one before it, killed a moment ago, still has its folder or port.
const STARTS: u32 = 4;
/// How long it may keep its port.
const EXIT_TIME: Duration = Duration::from_secs(3);
/// A node checks all its blocks before it joins. While it reads more than this within [`PATIENCE`], it gets readier.
const CHECKING_BYTES: u64 = 16 << 20;

/// A process that should be running.
struct Charge {
    process: Process,
    life: Life,
    starts: u32,
    ready: bool,
    /// As of the last [`Charge::has_read_on`].
    read_bytes: u64,
}

enum Life {
    Found(Running),
    Started(Child),
    /// To be started at this time.
    Due(Instant),
}

impl Lineup {
    /// Starts every process that is not running, and returns how many those were once all are ready.
    ///
    /// After a failure the rest is left running, unless not even one node came up.
    pub fn up(&self) -> Result<usize> {
        let _turn = take_turn(self.dir())?;
        let run = || {
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
            runtime.map_err(at(self.dir()))?.block_on(self.bring_up())
        };
        // On a thread of its own, as the caller's may be inside a runtime already.
        std::thread::scope(|scope| scope.spawn(run).join()).unwrap_or_else(|panic| resume_unwind(panic))
    }

    /// Ends every process, and says how many were running. The data stays.
    pub fn down(&self) -> Result<usize> {
        let _turn = take_turn(self.dir())?;
        running::kill(&self.processes())
    }

    async fn bring_up(&self) -> Result<usize> {
        let processes = self.processes();
        let _claim = claim_addresses(&processes).await?;
        let mut found: HashMap<_, _> = running::find(&processes).into_iter().collect();
        for (index, process) in processes.iter().enumerate() {
            if !found.contains_key(&index) {
                check_is_free(process).await?;
            }
        }
        let rejoining = etcd::must_rejoin(&processes, |member| found.contains_key(&member))?;
        if let Some(member) = rejoining.filter(|member| found.remove(member).is_some()) {
            processes[member].kill()?;
        }
        let charge = |(index, process)| {
            let life = found.remove(&index).map_or(Life::Due(Instant::now()), Life::Found);
            Charge { process, life, starts: 0, ready: false, read_bytes: 0 }
        };
        let mut charges: Vec<_> = processes.into_iter().enumerate().map(charge).collect();

        let result = self.tend_all(&mut charges, rejoining).await;
        let is_of_use = charges.iter().any(|charge| charge.ready && charge.process.role == Role::Node);
        let started: Vec<_> = charges.into_iter().filter(|it| it.starts > 0).map(|it| it.process).collect();
        if result.is_err() && !is_of_use {
            running::kill(&started)?;
        }
        result.map(|()| started.len())
    }

    async fn tend_all(&self, charges: &mut [Charge], rejoining: Option<usize>) -> Result<()> {
        let client = Client::new(&ClusterFile::read(&self.cluster_file())?)?;
        let Some(member) = rejoining else { return self.tend(charges, &client).await };
        charges.swap(0, member);
        let (charge, others) = charges.split_first_mut().expect("the member is one");
        let (rejoined, tended) =
            tokio::join!(charge.rejoin(Rejoin::new(self, member)?), self.tend(others, &client));
        tended.and(rejoined)
    }

    async fn tend(&self, charges: &mut [Charge], client: &Client) -> Result<()> {
        let (mut fewest, mut since) = (usize::MAX, Instant::now());
        loop {
            charges.iter_mut().try_for_each(Charge::keep_running)?;
            let joined = joined(client).await;
            charges.iter_mut().for_each(|charge| charge.ready = charge.is_ready(&joined));
            let mut late: Vec<_> = charges.iter_mut().filter(|charge| !charge.ready).collect();
            if late.is_empty() {
                return Ok(());
            } else if late.len() < fewest {
                (fewest, since) = (late.len(), Instant::now());
            } else if since.elapsed() > PATIENCE && late.iter_mut().any(|charge| charge.has_read_on()) {
                since = Instant::now();
            } else if since.elapsed() > PATIENCE {
                // The logs cannot say so, since they have no room either.
                if rustix::fs::statvfs(self.dir()).is_ok_and(|disk| disk.f_blocks > 0 && disk.f_bavail == 0) {
                    return Err(at(self.dir())(rustix::io::Errno::NOSPC.into()));
                }
                let mut names: Vec<_> =
                    late.iter().take(5).map(|charge| charge.process.name.clone()).collect();
                names.extend((late.len() > 5).then(|| format!("{} more", late.len() - 5)));
                return Err(Error::NotReady { names: names.join(", "), logs: self.dir().join("logs") });
            }
            // The status of a large cluster is large, and the controller has its nodes to welcome.
            sleep(Duration::from_millis(20) + Duration::from_micros(200) * charges.len() as u32).await;
        }
    }
}

/// Keeps `up` on a copy of the folder from finding the addresses free too, before our processes listen on them.
///
/// The claim is a socket's abstract name, which has the same scope as a port, and ends with its holder.
async fn claim_addresses(processes: &[Process]) -> Result<UnixDatagram> {
    let first = processes.iter().find(|it| it.role == Role::Controller).expect("a lineup has a controller");
    let (name, began) = (format!("retune-up-{}", first.address), Instant::now());
    loop {
        match SocketAddr::from_abstract_name(&name).and_then(|name| UnixDatagram::bind_addr(&name)) {
            Err(error) if error.kind() == ErrorKind::AddrInUse => sleep(Duration::from_millis(50)).await,
            claim => return claim.map_err(at(&first.dir)),
        }
        if began.elapsed() > EXIT_TIME {
            return Err(Error::AddressInUse { name: first.name.clone(), address: first.address });
        }
    }
}

/// A copy of a folder has the same addresses, and must not join or mend the cluster that runs from the original.
async fn check_is_free(process: &Process) -> Result<()> {
    let began = Instant::now();
    while TcpStream::connect_timeout(&process.address, Duration::from_secs(1)).is_ok() {
        if began.elapsed() > EXIT_TIME {
            return Err(Error::AddressInUse { name: process.name.clone(), address: process.address });
        }
        sleep(Duration::from_millis(50)).await;
    }
    Ok(())
}

/// The pid of each node that the controller has heard from and welcomed.
async fn joined(client: &Client) -> HashMap<String, u32> {
    let Ok(Ok(status)) = timeout(Duration::from_secs(1), client.status()).await else {
        return HashMap::new();
    };
    let is_present = |state: &str| matches!(state, "up" | "draining" | "drained");
    status
        .nodes
        .into_iter()
        .filter(|node| is_present(&node.state))
        .map(|node| (node.name, node.pid))
        .collect()
}

impl Charge {
    /// Starts a member of etcd as a learner, and returns once it votes.
    async fn rejoin(&mut self, mut rejoin: Rejoin) -> Result<()> {
        rejoin.readmit().await?;
        self.process = self.process.clone().flag("initial-cluster-state", "existing");
        self.keep_running()?;
        rejoin.promote(|| self.keep_running()).await
    }

    fn keep_running(&mut self) -> Result<()> {
        let ended = match &mut self.life {
            Life::Found(running) => !running.is_alive(),
            Life::Started(child) => !matches!(child.try_wait(), Ok(None)),
            Life::Due(time) if *time > Instant::now() => false,
            Life::Due(_) => {
                self.life = Life::Started(self.process.start()?);
                self.starts += 1;
                false
            }
        };
        if ended && self.starts == STARTS {
            let Process { name, log, .. } = self.process.clone();
            return Err(Error::Stopped { name, log, last_words: self.process.last_words() });
        } else if ended {
            self.life = Life::Due(Instant::now() + Duration::from_millis(150) * self.starts.pow(2));
        }
        Ok(())
    }

    fn pid(&self) -> Option<u32> {
        match &self.life {
            Life::Found(running) if running.is_alive() => Some(running.pid()),
            Life::Started(child) => Some(child.id()),
            _ => None,
        }
    }

    /// Whether it is a node that has gone on checking its blocks since the last call.
    fn has_read_on(&mut self) -> bool {
        let pid = self.pid().filter(|_| self.process.role == Role::Node);
        let read_bytes = pid.and_then(running::read_bytes).unwrap_or(0);
        read_bytes > std::mem::replace(&mut self.read_bytes, read_bytes) + CHECKING_BYTES
    }

    fn is_ready(&self, joined: &HashMap<String, u32>) -> bool {
        let Some(pid) = self.pid() else { return false };
        match self.process.role {
            // By its pid, as the controller may still be speaking of the process before.
            Role::Node => joined.get(&self.process.name) == Some(&pid),
            _ => TcpStream::connect_timeout(&self.process.address, Duration::from_secs(1)).is_ok(),
        }
    }
}
