//! A cluster and its clients on this machine, fitted out for whatever the scenario will do to them.

mod faults;
mod member;
mod slowdowns;

use std::cell::{RefCell, RefMut};
use std::collections::BTreeMap;
use std::ffi::OsString;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use retune_local::{Lineup, Process, Wish};
use retune_net::{Authority, ClusterFile, Right};
use tempfile::TempDir;

pub use faults::Saboteur;
use member::Member;

use crate::disturbance::Brakes;
use crate::outside::clock_step::FalseClock;
use crate::outside::cores::{Cores, Seating};
use crate::outside::disk::FaultyDisk;
use crate::outside::network::{self, Host, Network};
use crate::outside::quota::Quota;
use crate::outside::sockets::TrafficWithinGroups;
use crate::outside::usage;
use crate::record::{Event, Log};
use crate::scenario::{Kind, Scenario, Target};
use crate::trial::Trial;
use crate::who::{Role, Who};

/// A folder whose files never reach a disk.
pub const IN_MEMORY: &str = "/dev/shm";
/// Group ids from here on are ours to hand out.
const FIRST_HOST: Host = 40_000;

/// What a trial may use of this machine.
#[derive(Clone, Debug)]
pub struct Machine {
    /// The words that run `retune`.
    pub launcher: Vec<OsString>,
    pub cores: Cores,
    /// Where data folders go, unless they are to be in memory.
    pub scratch: PathBuf,
    /// Whether to give each trial a network of its own, where this user may.
    pub private_network: bool,
}

impl Machine {
    /// All that this process may use.
    pub fn this() -> Result<Machine> {
        let (launcher, cores) = (retune_local::launcher(), Cores::inherited()?);
        Ok(Machine { launcher, cores, scratch: std::env::temp_dir(), private_network: true })
    }
}

pub struct Rig<'a> {
    trial: &'a Trial,
    machine: &'a Machine,
    records: &'a Path,
    lineup: Lineup,
    seating: Seating,
    members: BTreeMap<Who, RefCell<Member>>,
    network: Option<RefCell<Network>>,
    within_hosts: RefCell<TrafficWithinGroups>,
    notes: Vec<String>,
    /// Last, so that it is removed once the members are gone.
    folder: TempDir,
}

impl<'a> Rig<'a> {
    /// Starts nothing yet. It confines the calling thread, which must be the trial's own.
    pub fn new(trial: &'a Trial, machine: &'a Machine, records: &'a Path) -> Result<Rig<'a>> {
        let Scenario { cluster, faults, .. } = &trial.scenario;
        let harms_network = faults.iter().any(|fault| fault.kind.is_on_network());
        let private = (machine.private_network || harms_network) && network::go_private().is_ok();
        ensure!(private || !harms_network, "partitions and bad links need root, and the package `iproute2`");

        let nodes = trial.scenario.most_nodes();
        let cores = &machine.cores;
        let seating = if cluster.pinned { cores.seat(nodes, cluster.cores) } else { cores.mingle(nodes) };
        seating.clients.enter()?;
        let base = if cluster.in_memory { Path::new(IN_MEMORY) } else { &machine.scratch };
        let folder = TempDir::with_prefix_in("retune-bench-", base)?;
        let (memory_bytes, disk_bytes) = (Some(cluster.memory.0), Some(cluster.disk.0));
        let wish = Wish { nodes, etcd: cluster.etcd, cores: Some(cluster.cores), memory_bytes, disk_bytes };
        let lineup = Lineup::create(folder.path(), &wish)?.launched_by(&machine.launcher);

        let notes = [
            (
                seating.crowded,
                "there were too few cores, so nodes shared theirs with each other or with clients",
            ),
            (
                !private,
                "network bytes are those of the whole machine's loopback; as root they are the trial's alone",
            ),
        ];
        let notes = notes.into_iter().filter(|note| note.0).map(|note| note.1.into()).collect();
        let members = BTreeMap::new();
        let (network, within_hosts) = Default::default();
        let mut rig =
            Rig { trial, machine, records, lineup, seating, members, network, within_hosts, notes, folder };
        if cluster.encrypted || cluster.least_rights {
            rig.issue_credentials()?;
        }
        rig.enrol()?;
        if harms_network {
            let hosts = (FIRST_HOST..).zip(rig.members.values_mut());
            let hosts = hosts.map(|(host, member)| *member.get_mut().host.insert(host)).collect();
            rig.network = Some(RefCell::new(Network::new(hosts)?));
        }
        Ok(rig)
    }

    fn issue_credentials(&self) -> Result<()> {
        let authority = Authority::generate()?;
        for right in [Right::Feed, Right::Read, Right::Member] {
            let file = ClusterFile::read(&self.cluster_file())?.with_credentials(authority.issue(right)?);
            file.write(&self.file_with(right))?;
        }
        Ok(())
    }

    fn file_with(&self, right: Right) -> PathBuf {
        match right {
            Right::Member => self.cluster_file(),
            _ => self.folder.path().join(format!("{right}.toml")),
        }
    }

    fn right_of(&self, who: Who) -> Right {
        match (who.role, self.trial.scenario.cluster.least_rights) {
            (Role::Source, true) => Right::Feed,
            (Role::Consumer, true) => Right::Read,
            _ => Right::Member,
        }
    }

    /// The number of the host that it shares. Any other process counts as alone on a host.
    fn shared_host(&self, who: Who) -> Option<usize> {
        let cluster = &self.trial.scenario.cluster;
        match (who.role, cluster.sources_beside_nodes) {
            (Role::Node, true) => Some(who.number),
            (Role::Source, true) => Some(who.number % cluster.nodes),
            _ => None,
        }
    }

    fn host_flag(&self, who: Who) -> Option<OsString> {
        self.shared_host(who).map(|number| format!("--host=host{number}").into())
    }

    fn enrol(&mut self) -> Result<()> {
        for process in self.lineup.processes() {
            let who = process.name.parse().map_err(anyhow::Error::msg)?;
            let member = self.server(who, process)?;
            self.members.insert(who, RefCell::new(member));
        }
        for who in self.trial.everyone(Role::Source).chain(self.trial.everyone(Role::Consumer)) {
            let mut member = self.blank_member(who);
            member.cores = self.seating.clients.clone();
            self.members.insert(who, RefCell::new(member));
        }
        let scenario = &self.trial.scenario;
        for who in Role::Node.first(scenario.most_nodes()).filter(|_| scenario.cluster.core_share < 1.0) {
            self.member(who).quota = Some(Quota::new().context("`core_share` needs control groups")?.into());
            self.throttle(who, 1.0)?;
        }
        for drift in scenario.drifts(self.trial.seed).iter().filter(|_| scenario.cluster.core_share == 1.0) {
            let quota = Quota::new().ok();
            let note = "speeds were lowered by stop and continue signals, for want of control groups".into();
            if quota.is_none() && !self.notes.contains(&note) {
                self.notes.push(note);
            }
            self.member(drift.node).quota = quota.map(Into::into);
        }
        for drift in scenario.drifts(self.trial.seed).iter().filter(|it| it.is_of_whole_host()) {
            let quota = self.member(drift.node).quota.clone().context("`whole_host` needs control groups")?;
            let beside = self
                .trial
                .everyone(Role::Source)
                .filter(|&it| self.shared_host(it) == Some(drift.node.number));
            beside.for_each(|source| self.member(source).quota = Some(quota.clone()));
        }
        let mut named = self.trial.scenario.faults.iter().flat_map(|fault| fault.targets());
        named.try_for_each(|target| match target {
            Target::One(who) => {
                self.members.get(&who).map(drop).with_context(|| format!("there is no {who}"))
            }
            _ => Ok(()),
        })
    }

    fn blank_member(&self, who: Who) -> Member {
        let mut member = Member::default();
        member.log = self.records.join(format!("{who}.log"));
        member
    }

    fn server(&self, who: Who, process: Process) -> Result<Member> {
        let mut member = self.blank_member(who);
        member.words = process.words;
        member.words.extend(self.host_flag(who));
        member.data = process.dir.clone();
        let cores =
            if who.role == Role::Node { &self.seating.nodes[who.number] } else { &self.seating.control };
        member.cores = cores.clone();
        if self.threats(who).any(Kind::needs_disk_layer) {
            member.data = self.folder.path().join(format!("{who}.beneath"));
            let seed = self.trial.seed.wrapping_add(who.number as u64);
            member.disk = Some(FaultyDisk::mount(&member.data, &process.dir, seed)?);
        }
        if self.threats(who).any(|kind| matches!(kind, Kind::ClockStep { .. })) {
            member.clock = Some(FalseClock::new(self.folder.path().join(format!("{who}.clock")))?);
        }
        Ok(member)
    }

    /// The kinds of fault that may strike `who`.
    fn threats(&self, who: Who) -> impl Iterator<Item = &Kind> {
        let faults = self.trial.scenario.faults.iter().enumerate();
        faults
            .filter(move |(index, _)| self.trial.exposed(*index).contains(&who))
            .map(|(_, fault)| &fault.kind)
    }

    fn member(&self, who: Who) -> RefMut<'_, Member> {
        self.members[&who].borrow_mut()
    }

    pub fn cluster_file(&self) -> PathBuf {
        self.lineup.cluster_file()
    }

    pub fn start_cluster(&self) -> Result<()> {
        let waits = |who: Who| who.role == Role::Node && who.number >= self.trial.scenario.cluster.nodes;
        let mut servers = self.members.keys().filter(|&&who| !who.role.is_client() && !waits(who));
        servers.try_for_each(|&who| self.member(who).start(&[]))
    }

    /// They read the scenario that lies beside the record, and start their clocks at this Unix time.
    pub fn start_clients(&self, start: f64) -> Result<()> {
        for &who in self.members.keys().filter(|who| who.role.is_client()) {
            let mut words = self.machine.launcher.clone();
            words.extend(["-c".into(), self.file_with(self.right_of(who)).into(), "bench".into()]);
            words.extend([
                crate::record::scenario_file(self.records).into(),
                "--records".into(),
                self.records.into(),
            ]);
            let flags =
                [format!("--role={who}"), format!("--seed={}", self.trial.seed), format!("--start={start}")];
            words.extend(flags.map(OsString::from));
            words.extend(self.host_flag(who));
            self.member(who).words = words;
            self.member(who).start(&[])?;
        }
        Ok(())
    }

    pub fn setting(&self) -> Event {
        Event::Setting { cores: self.seating.counted().0.len(), notes: self.notes.clone() }
    }

    /// Whichever processes have just failed, with no fault to explain it.
    pub fn deaths(&self) -> Vec<Event> {
        let died = |(&who, member): (&Who, &RefCell<Member>)| {
            let mut member = member.borrow_mut();
            let status = member.ended().filter(|status| !(status.success() && who.role.is_client()))?;
            (!member.excused).then(|| Event::Died { who, how: format!("{status}; {}", member.last_words()) })
        };
        self.members.iter().filter_map(died).collect()
    }

    pub fn measure(&self, log: &Log) {
        for (&who, member) in &self.members {
            member.borrow_mut().usage().into_iter().for_each(|usage| log.note(Event::usage(who, usage)));
        }
        log.note(Event::Cores { busy: usage::of_cores(&self.seating.counted()) });
        let bytes = usage::of_network(|name| name == "lo");
        log.note(Event::Network { machine: String::new(), bytes });
        if let Some(within) = self.bytes_within_hosts() {
            log.note(Event::Crossing { machine: String::new(), bytes: bytes.saturating_sub(within) });
        }
    }

    fn bytes_within_hosts(&self) -> Option<u64> {
        if !self.trial.scenario.cluster.sources_beside_nodes {
            return Some(0);
        }
        let sharing =
            self.members.iter().filter_map(|(&who, it)| it.borrow().pid().zip(self.shared_host(who)));
        self.within_hosts.borrow_mut().read(sharing)
    }
}

/// All at once, so that no process sees another go and complains of it.
impl Drop for Rig<'_> {
    fn drop(&mut self) {
        let dying: Vec<_> = self.members.values_mut().filter_map(|member| member.get_mut().kill()).collect();
        dying.into_iter().for_each(|mut child| _ = child.wait());
    }
}
