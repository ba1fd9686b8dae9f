//! Which processes a local cluster has. Their names, addresses and folders never change.

use std::ffi::OsString;
use std::fs::{self, File};
use std::io::{ErrorKind, Write};
use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::path::{Path, PathBuf};

use retune_net::ClusterFile;
use serde::{Deserialize, Serialize};

use crate::{Allowance, Error, Process, Result, Role, at};

const VERSION: u32 = 1;
/// Below the ports that Linux hands out by itself.
const PORTS: std::ops::Range<u16> = 21_000..32_768;

/// What is asked of a lineup. Whatever is left out stays as it was, or at first suits the machine.
#[derive(Clone, Debug, Default)]
pub struct Wish {
    /// At least this many.
    pub nodes: usize,
    /// Three members of etcd and three controllers, instead of one controller with a store of its own.
    pub etcd: bool,
    /// For each node, from its next start.
    pub cores: Option<usize>,
    pub memory_bytes: Option<u64>,
    pub disk_bytes: Option<u64>,
}

#[derive(Clone, Debug)]
pub struct Lineup {
    dir: PathBuf,
    /// The words that run `retune`.
    launcher: Vec<OsString>,
    saved: Saved,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Saved {
    version: u32,
    /// A random loopback address. Nobody else uses it, so a port is still free when its process returns.
    host: Ipv4Addr,
    /// For each member, the ports for clients and for peers.
    etcd: Vec<(u16, u16)>,
    /// For each, the ports for the protocol and for HTTP.
    controllers: Vec<(u16, u16)>,
    nodes: Vec<u16>,
    allowance: Allowance,
}

impl Lineup {
    /// Lays a cluster out in `dir`, or extends the one that is there, and writes its files. Starts nothing.
    pub fn create(dir: &Path, wish: &Wish) -> Result<Lineup> {
        fs::create_dir_all(dir).map_err(at(dir))?;
        let _turn = take_turn(dir)?;
        let mut lineup = match Lineup::open(dir) {
            Err(Error::NoCluster(_)) => Lineup::with(dir, Saved::new(dir, wish)?)?,
            other => other?,
        };
        lineup.check_cluster_file()?;
        let logs = dir.join("logs");
        match fs::create_dir_all(&logs) {
            // A process with no log is better than none.
            Err(error) if matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded) => {}
            other => other.map_err(at(&logs))?,
        }
        let saved = &mut lineup.saved;
        if wish.etcd && saved.etcd.is_empty() {
            return Err(Error::NotEtcd(dir.into()));
        }
        while saved.nodes.len() < wish.nodes {
            saved.nodes.push(saved.free_port(0)?);
        }
        saved.allowance = Allowance {
            cores: wish.cores.unwrap_or(saved.allowance.cores),
            memory_bytes: wish.memory_bytes.unwrap_or(saved.allowance.memory_bytes),
            disk_bytes: wish.disk_bytes.unwrap_or(saved.allowance.disk_bytes),
        };
        lineup.save()?;
        Ok(lineup)
    }

    pub fn open(dir: &Path) -> Result<Lineup> {
        let path = dir.join("layout.toml");
        let text = match fs::read_to_string(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Err(Error::NoCluster(dir.into())),
            other => other.map_err(at(&path))?,
        };
        match toml::from_str::<Saved>(&text) {
            Ok(saved) if saved.version == VERSION => Lineup::with(dir, saved),
            Ok(_) => Err(Error::File { path, reason: "it was written by another version of retune".into() }),
            Err(error) => Err(Error::File { path, reason: error.message().into() }),
        }
    }

    fn with(dir: &Path, saved: Saved) -> Result<Lineup> {
        let launcher = crate::launcher();
        Ok(Lineup { dir: dir.canonicalize().map_err(at(dir))?, launcher, saved })
    }

    /// Runs `retune` by these words, such as `python -m retune`, and not as the present program.
    pub fn launched_by(self, words: impl IntoIterator<Item = impl Into<OsString>>) -> Lineup {
        Lineup { launcher: words.into_iter().map(Into::into).collect(), ..self }
    }

    pub fn dir(&self) -> &Path {
        &self.dir
    }

    pub fn cluster_file(&self) -> PathBuf {
        self.dir.join("cluster.toml")
    }

    /// Members of etcd, then controllers, then nodes. They may be started in any order.
    pub fn processes(&self) -> Vec<Process> {
        let etcd = (0..self.saved.etcd.len()).map(|index| self.etcd_member(index));
        let controllers = (0..self.saved.controllers.len()).map(|index| self.controller(index));
        etcd.chain(controllers).chain((0..self.saved.nodes.len()).map(|index| self.node(index))).collect()
    }

    pub fn process(&self, name: &str) -> Option<Process> {
        self.processes().into_iter().find(|process| process.name == name)
    }

    fn node(&self, index: usize) -> Process {
        let Allowance { cores, memory_bytes, disk_bytes } = self.saved.allowance;
        let node = self.retune(Role::Node, index, self.saved.nodes[index]);
        node.flag("cores", cores).flag("memory", memory_bytes).flag("disk", disk_bytes)
    }

    fn controller(&self, index: usize) -> Process {
        let (port, http) = self.saved.controllers[index];
        let mut controller = self.retune(Role::Controller, index, port).flag("http", self.address(http));
        let members = self.etcd_urls();
        if !members.is_empty() {
            return controller.flag("etcd", members.join(","));
        }
        controller.words.extend(["--mirror".into(), self.dir.join("control-mirror").into()]);
        controller
    }

    fn retune(&self, role: Role, index: usize, port: u16) -> Process {
        let words =
            [&self.launcher[..], &["-c".into(), self.cluster_file().into(), role.word().into()]].concat();
        let address = self.address(port);
        Process::new(&self.dir, role, index, address, words).flag("listen", address)
    }

    fn etcd_member(&self, index: usize) -> Process {
        let (client, peer) = self.saved.etcd[index];
        let members = self.saved.etcd.iter().enumerate();
        let members =
            members.map(|(index, &(_, peer))| format!("{}={}", Role::Etcd.name(index), self.url(peer)));
        // With pre-vote, a member that returns from isolation does not depose the leader.
        let words = vec!["etcd".into(), "--pre-vote".into()];
        Process::new(&self.dir, Role::Etcd, index, self.address(client), words)
            .flag("listen-client-urls", self.url(client))
            .flag("advertise-client-urls", self.url(client))
            .flag("listen-peer-urls", self.url(peer))
            .flag("initial-advertise-peer-urls", self.url(peer))
            .flag("initial-cluster", members.collect::<Vec<_>>().join(","))
            .flag("initial-cluster-token", self.saved.host)
            // The floor is committed several times a second, and its history would fill the disk.
            .flag("auto-compaction-mode", "revision")
            .flag("auto-compaction-retention", 1000)
            .flag("snapshot-count", crate::etcd::SNAPSHOT_COUNT)
            .flag("logger", "zap")
            .flag("log-level", "warn")
    }

    /// Where each controller serves HTTP.
    pub fn dashboards(&self) -> impl Iterator<Item = SocketAddr> {
        self.saved.controllers.iter().map(|&(_, http)| self.address(http))
    }

    /// Where clients reach each member. Empty without etcd.
    pub fn etcd_urls(&self) -> Vec<String> {
        self.saved.etcd.iter().map(|&(client, _)| self.url(client)).collect()
    }

    pub(crate) fn etcd_peer_url(&self, member: usize) -> String {
        self.url(self.saved.etcd[member].1)
    }

    fn address(&self, port: u16) -> SocketAddr {
        (self.saved.host, port).into()
    }

    fn url(&self, port: u16) -> String {
        format!("http://{}", self.address(port))
    }

    fn controller_addresses(&self) -> Vec<String> {
        self.saved.controllers.iter().map(|&(port, _)| self.address(port).to_string()).collect()
    }

    /// Refuses the file of another cluster, which our nodes would join.
    fn check_cluster_file(&self) -> Result<()> {
        let (path, ours) = (self.cluster_file(), self.controller_addresses());
        if path.exists() && !ClusterFile::read(&path)?.controllers.iter().all(|it| ours.contains(it)) {
            let reason = "it names the controllers of another cluster; give --dir a folder of its own".into();
            return Err(Error::File { path, reason });
        }
        Ok(())
    }

    /// Writes only what has changed, so that a cluster can start again on a full file system.
    fn save(&self) -> Result<()> {
        if !Lineup::open(&self.dir).is_ok_and(|stored| stored.saved == self.saved) {
            let (path, draft) = (self.dir.join("layout.toml"), self.dir.join("layout.draft"));
            let text = toml::to_string(&self.saved).expect("a lineup is plain data");
            let mut file = File::create(&draft).map_err(at(&draft))?;
            file.write_all(text.as_bytes()).and_then(|()| file.sync_all()).map_err(at(&draft))?;
            fs::rename(draft, &path).map_err(at(&path))?;
        }
        if !self.cluster_file().exists() {
            ClusterFile::named(self.controller_addresses()).write(&self.cluster_file())?;
        }
        File::open(&self.dir).and_then(|dir| dir.sync_all()).map_err(at(&self.dir))
    }
}

impl Saved {
    fn new(dir: &Path, wish: &Wish) -> Result<Saved> {
        let part = || rand::random_range(1..255);
        let mut saved = Saved {
            version: VERSION,
            host: Ipv4Addr::new(127, part(), part(), part()),
            etcd: Vec::new(),
            controllers: Vec::new(),
            nodes: Vec::new(),
            allowance: Allowance::share(wish.nodes, dir),
        };
        for _ in 0..if wish.etcd { 3 } else { 1 } {
            saved.controllers.push((saved.free_port(0)?, saved.free_port(1)?));
            if wish.etcd {
                saved.etcd.push((saved.free_port(0)?, saved.free_port(1)?));
            }
        }
        Ok(saved)
    }

    /// A port above all that are taken, and not one on which some server listens at every address.
    fn free_port(&self, skipped: usize) -> Result<u16> {
        let taken = self.etcd.iter().chain(&self.controllers).map(|(_, second)| second).chain(&self.nodes);
        let first = taken.max().map_or(PORTS.start, |last| last + 1);
        let mut free = (first..PORTS.end).filter(|&port| TcpListener::bind((self.host, port)).is_ok());
        free.nth(skipped).ok_or(Error::NoPort(self.host))
    }
}

/// Waits until no one else is changing the cluster in `dir`, and keeps them out while the file is open.
pub(crate) fn take_turn(dir: &Path) -> Result<File> {
    let file = File::open(dir).map_err(at(dir))?;
    file.lock().map_err(at(dir))?;
    Ok(file)
}
