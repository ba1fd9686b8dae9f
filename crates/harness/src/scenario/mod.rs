//! The scenario file: what runs, on what, under which load and which troubles. docs/benchmarks.md has
//! every setting. All times are seconds since the sources started.

mod fault;
mod load;
mod slowdown;

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use retune_client::view::{Dealing, Run};
use retune_formats::Gaussian;
use serde::{Deserialize, Serialize};

pub use fault::*;
pub use load::*;
pub use slowdown::*;

use crate::who::Role;

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Scenario {
    pub program: PathBuf,
    /// The program's `-D` settings.
    #[serde(default)]
    pub define: BTreeMap<String, toml::Value>,
    /// Whether sources send the synthetic sky, and not its much cheaper load-test form.
    // Gives output with something in it to find. Off because it costs the sources much more, and they must
    // never be the bottleneck; no figure compares the two. Turn it on to look at the output, at a low rate.
    // journal/harness.md has the cheaper form.
    #[serde(default)]
    pub sky: bool,
    /// Makes `ci8` noise Gaussian with this rms. Otherwise it is even within ±32.
    // Gives input that packs as a telescope's does: to 81%, where the even noise packs to 77%
    // (docs/performance.md). Off because the load test's samples were fixed before there was packing, and
    // figures must stay comparable. Turn it on to size a real cluster. See journal/source-cost.md and
    // journal/packing.md.
    pub gaussian_rms: Option<f64>,
    /// Tables of integers whose every version is drawn from the seed, over the whole range of their type.
    // Shows the kernels' worst case: with AVX-512, one core took 445 MB/s with full-scale weights, and 510
    // with the usual ones. Off so that a scenario runs with its program's own tables. Turn it on if your
    // weights fill their range. See journal/kernels.md.
    #[serde(default)]
    pub full_range: Vec<String>,
    pub cluster: Cluster,
    #[serde(default)]
    pub load: Load,
    #[serde(default)]
    pub sources: Vec<Group>,
    #[serde(default)]
    pub consumers: Vec<Group>,
    /// Whether consumers leave what they got beside the record, as `.npy` files.
    // Lets you look at the output, where the check needs only hashes. Its cost was not measured. Off because
    // it takes room and time that the trial needs. Turn it on for a small run. No journal entry covers it:
    // see docs/benchmarks.md.
    #[serde(default)]
    pub keep_output: bool,
    // These five are what a scenario tests, and have no gain of their own. Each is off so that a scenario has
    // only the troubles that it names. Turn on those whose effect you want to see. See journal/harness.md.
    #[serde(default, rename = "slowdown")]
    pub slowdowns: Vec<Slowdown>,
    pub pauses: Option<Pauses>,
    pub switches: Option<Switches>,
    pub updates: Option<Updates>,
    #[serde(default, rename = "fault")]
    pub faults: Vec<Fault>,
    #[serde(default)]
    pub expect: Expect,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct Cluster {
    pub nodes: usize,
    /// Cores, memory and disk are each node's allowance.
    pub cores: usize,
    #[serde(serialize_with = "exactly")]
    pub memory: ByteSize,
    #[serde(serialize_with = "exactly")]
    pub disk: ByteSize,
    /// Whether each node is held to cores of its own.
    pub pinned: bool,
    /// The part of each of its cores that a node may use, so that a large cluster fits a small machine.
    // Below 1 it saves cores, by a gain that was not measured. Off, at 1, because rates under a quota say
    // little about real nodes. Turn it on to stage an overload, or on a small machine.
    // journal/tuner-phases.md uses it, but no entry covers it: see docs/benchmarks.md.
    pub core_share: f64,
    // Takes a shared disk out of the measurement: the main job sustained 2.21 GB/s so, and 1.61 on disk
    // (docs/performance.md). Off because such folders would not survive a power cut. Turn it on to see what
    // the processors allow. journal/baseline.md has both kinds of run, and journal/cheaper-bytes.md the cost
    // of each write.
    pub in_memory: bool,
    /// Whether links are encrypted, as those of a cluster from `retune init` are.
    // Gives the figures of a real installation, where a crossing of the network costs about twice the
    // processor time. Off because a cluster on loopback needs no credentials, and faults are staged without
    // them. Turn it on to size a cluster from `retune init`. See journal/network.md and journal/harness.md.
    pub encrypted: bool,
    /// Whether sources may only feed, and consumers only read, as the manual advises. Links are then encrypted.
    // Shows the cost of the jury that checks such sources. Off because links are plain by default. Turn it on to
    // size a cluster whose gateways use `feed.toml`. See journal/harness.md.
    pub least_rights: bool,
    /// Whether each node has a host of its own, and the sources are dealt over those hosts.
    // Halves the bytes between hosts. Off because the main job's sources are on other machines. Turn it on if
    // yours run beside nodes. See journal/harness.md.
    pub sources_beside_nodes: bool,
    /// If not zero, so many suppliers take the sources' place and names, and the cluster moves the slices among them.
    // Keeps a weak machine from holding up all output. Off because it needs samples that several machines can get.
    // Turn it on if yours can, and your machines are unequal. See journal/placing-sources.md.
    pub suppliers: usize,
    // Gives three controllers, of which a rival takes over in about 2.2 s. Off because etcd must be
    // installed. Turn it on for faults of the leader or of etcd. See journal/control-store.md.
    pub etcd: bool,
    pub tuner: bool,
    pub dealing: Dealing,
    pub packing: bool,
    // As `retune submit --fixed-tables`, which says when to use it.
    pub fixed_tables: bool,
    /// Of the tables' horizon, in seconds.
    pub lead: f64,
    /// The first plan: a layout, or a plan file.
    pub plan: Option<String>,
}

/// A size would write itself rounded, and the nodes would get another allowance than was asked for.
fn exactly<S: serde::Serializer>(size: &ByteSize, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_u64(size.0)
}

impl Default for Cluster {
    fn default() -> Cluster {
        Cluster {
            nodes: 3,
            cores: 1,
            memory: ByteSize::gb(2),
            disk: ByteSize::gb(4),
            pinned: true,
            core_share: 1.0,
            in_memory: false,
            encrypted: false,
            least_rights: false,
            sources_beside_nodes: false,
            suppliers: 0,
            etcd: false,
            tuner: true,
            dealing: Dealing::default(),
            packing: true,
            fixed_tables: false,
            lead: Run::USUAL_LEAD.as_secs_f64(),
            plan: None,
        }
    }
}

/// Sources that share an input, or consumers that share an output, each taking a slice of one axis.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct Group {
    /// The program's first, if not given.
    #[serde(alias = "input", alias = "output")]
    pub stream: Option<String>,
    /// The token's first, if not given.
    pub axis: Option<String>,
    /// One number for each client: its share of the axis.
    pub shares: Vec<usize>,
    /// Instead of `shares`: so many equal ones.
    pub count: Option<usize>,
    /// For consumers: they take each output so many seconds after it fell due, and count towards no timing.
    // Tests that a reader which trails stalls nobody else. It has no gain to measure. Off because such a
    // reader's delays say nothing. Turn it on to test switches with state. See journal/switch.md.
    pub behind: f64,
}

/// Switches on request. Each waits for its time, and for the one before it.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Switches {
    pub count: usize,
    pub first: f64,
    pub every: f64,
    /// Layouts or plan files, taken in turn. With none, the cluster chooses.
    #[serde(default)]
    pub plans: Vec<String>,
    /// Stop, drain and restart, as a yardstick for the live switch.
    // As `retune switch --stop-the-world`, which has its figures.
    #[serde(default)]
    pub stop_the_world: bool,
    /// Let the cluster refuse plans that it does not expect to carry the load. Otherwise they are forced.
    // Tests the forecast too, since one refusal fails the scenario. It has no gain to measure. Off because on
    // a crowded machine sound plans were refused, and some scenarios overload on purpose. Turn it on when the
    // cluster chooses the plans. See journal/switch.md and journal/switch-stalls.md.
    #[serde(default)]
    pub refusable: bool,
}

/// Changes of tables to seeded contents. Each waits for its time, and for the one before it.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Updates {
    pub count: usize,
    pub first: f64,
    pub every: f64,
    /// Taken in turn.
    pub tables: Vec<String>,
    /// Each names the position that falls due so much later. Without, it takes the earliest possible.
    pub ahead: Option<f64>,
}

/// Targets beyond the promises. A miss fails the run.
// Each is a check, with no gain to measure. They are off because they ask for more than is promised, which
// only some loads and machines allow. Turn one on where a scenario is meant to show that target. No journal
// entry covers them: see docs/benchmarks.md.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct Expect {
    pub nothing_refused: bool,
    pub sustained: bool,
    pub p99_delay: Option<f64>,
    pub stall: Option<f64>,
    /// In any switch, however disturbed.
    pub switch_stall: Option<f64>,
    /// The most that any switch may add to delay, and the least share of the due rate that it must deliver.
    pub slip: Option<f64>,
    pub least_rate: Option<f64>,
    /// From each commit until every consumer has an output of the new plan.
    pub takeover: Option<f64>,
    /// From the start of each fault until delay is back under 2 s.
    pub recovery: Option<f64>,
    /// From asking for each update until its position falls due.
    pub update_wait: Option<f64>,
    /// From the start of each kill until `status`, having counted blocks with one copy, counts none.
    pub restored: Option<f64>,
    /// Whether during each fault of nodes `status` must name a position that waits, and a victim that it waits for.
    pub explained: bool,
    /// The least input that must wait to be computed when each switch begins.
    pub backlog: Option<ByteSize>,
    /// After warm-up.
    pub most_switches: Option<usize>,
    pub repeated_work: Option<f64>,
    /// Whether each node's peak memory must stay within its allowance.
    pub within_memory: bool,
}

impl Scenario {
    /// Paths in the file are taken from its own folder.
    pub fn read(path: &Path) -> Result<Scenario> {
        Scenario::read_at(path, 0)
    }

    pub fn parse(text: &str, folder: &Path) -> Result<Scenario> {
        Scenario::parse_at(text, folder, 0)
    }

    fn read_at(path: &Path, depth: usize) -> Result<Scenario> {
        let read = || {
            let folder = std::path::absolute(path)?.with_file_name("");
            Scenario::parse_at(&std::fs::read_to_string(path)?, &folder, depth)
        };
        read().with_context(|| format!("cannot use the scenario {}", path.display()))
    }

    fn parse_at(text: &str, folder: &Path, depth: usize) -> Result<Scenario> {
        let mut settings: toml::Table = toml::from_str(text)?;
        let mut scenario: Scenario = match settings.remove("extends") {
            // From the text, so that an error shows its line.
            None => toml::from_str(text)?,
            Some(base) => {
                let base = folder.join(base.as_str().context("`extends` names a scenario file")?);
                ensure!(depth < 16, "the scenarios extend each other in a circle");
                let mut base = toml::Table::try_from(Scenario::read_at(&base, depth + 1)?)?;
                overlay(&mut base, settings);
                base.try_into()?
            }
        };
        scenario.program = folder.join(&scenario.program);
        let anchor = |text: &mut String| {
            if folder.join(&*text).is_file() {
                *text = folder.join(&*text).display().to_string();
            }
        };
        scenario.cluster.plan.iter_mut().for_each(anchor);
        scenario.switches.iter_mut().flat_map(|switches| &mut switches.plans).for_each(anchor);
        for value in scenario.define.values_mut() {
            if let toml::Value::String(text) = value {
                anchor(text);
            }
        }
        scenario.validate()?;
        Ok(scenario)
    }

    pub fn validate(&self) -> Result<()> {
        ensure!(self.cluster.nodes >= 2, "two copies need two nodes; raise `cluster.nodes`");
        ensure!(self.cluster.cores >= 1, "`cluster.cores` must be 1 or more");
        ensure!((0.05..=1.0).contains(&self.cluster.core_share), "`cluster.core_share` must be 0.05 to 1");
        ensure!((0.0..1e6).contains(&self.cluster.lead), "`cluster.lead` is in seconds");
        ensure!(
            self.updates.as_ref().is_none_or(|it| !it.tables.is_empty()),
            "`updates` needs some `tables`"
        );
        ensure!(
            self.gaussian_rms.is_none_or(|rms| (1.0..=Gaussian::MAX_RMS).contains(&rms) && !self.sky),
            "`gaussian_rms` must be 1 to {}, and the `sky` has noise of its own",
            Gaussian::MAX_RMS
        );
        ensure!(self.sources.iter().all(|group| group.behind == 0.0), "only consumers can be `behind`");
        ensure!(self.consumers.iter().all(|it| (0.0..1e6).contains(&it.behind)), "`behind` is in seconds");
        self.load.validate()?;
        self.slowdowns.iter().try_for_each(Slowdown::validate)?;
        ensure!(
            self.cluster.sources_beside_nodes || self.slowdowns.iter().all(|it| !it.whole_host),
            "a slowdown of a `whole_host` needs `cluster.sources_beside_nodes`"
        );
        self.pauses.iter().try_for_each(Pauses::validate)?;
        let mut unnamed = Vec::from_iter(Role::Node.first(self.cluster.nodes));
        for who in self.slowdowns.iter().flat_map(|slowdown| &slowdown.on) {
            let place = unnamed.iter().position(|node| node == who);
            unnamed.remove(place.with_context(|| format!("{who} is no node, or is in two slowdowns"))?);
        }
        let slowed: usize = self.slowdowns.iter().map(|slowdown| slowdown.nodes + slowdown.on.len()).sum();
        ensure!(
            slowed <= self.cluster.nodes,
            "the slowdowns take {slowed} nodes, which is more than there are"
        );
        for (index, fault) in self.faults.iter().enumerate() {
            fault.validate(self).with_context(|| format!("in fault number {}", index + 1))?;
        }
        Ok(())
    }

    pub fn defines(&self) -> BTreeMap<String, String> {
        let text = |value: &toml::Value| value.as_str().map_or_else(|| value.to_string(), String::from);
        self.define.iter().map(|(name, value)| (name.clone(), text(value))).collect()
    }

    /// The same with no slowdowns, pauses or faults.
    pub fn undisturbed(&self) -> Scenario {
        Scenario { slowdowns: vec![], pauses: None, faults: vec![], ..self.clone() }
    }

    pub fn is_disturbed(&self) -> bool {
        !self.slowdowns.is_empty() || self.pauses.is_some() || !self.faults.is_empty()
    }

    /// Those that are added later included.
    pub fn most_nodes(&self) -> usize {
        self.cluster.nodes + self.faults.iter().map(Fault::added).sum::<usize>()
    }

    /// A time by which every fault is over, if the switches keep their times.
    pub fn latest_fault(&self) -> f64 {
        let last_switch = self.switches.as_ref().map_or(0.0, |it| it.first + it.count as f64 * it.every);
        let ends = self.faults.iter().map(|Fault { at, during, lasting, apart, .. }| {
            let turns = apart.unwrap_or(0.0) * self.cluster.nodes as f64;
            during.map_or(0.0, |_| last_switch) + at + turns + lasting.unwrap_or(0.0)
        });
        ends.fold(0.0, f64::max)
    }

    /// Controllers, and as many members of etcd if there is one.
    pub fn controllers(&self) -> usize {
        if self.cluster.etcd { 3 } else { 1 }
    }
}

/// Tables merge, `false` removes a table, and anything else replaces what was there.
fn overlay(base: &mut toml::Table, changes: toml::Table) {
    for (key, change) in changes {
        match (base.get_mut(&key), change) {
            (Some(toml::Value::Table(base)), toml::Value::Table(changes)) => overlay(base, changes),
            (Some(toml::Value::Table(_)), toml::Value::Boolean(false)) => drop(base.remove(&key)),
            (_, change) => drop(base.insert(key, change)),
        }
    }
}

/// Randomness for one purpose, so that a change to one part of a scenario leaves the others' draws alone.
pub fn dice(seed: u64, purpose: impl std::fmt::Display) -> ChaCha8Rng {
    ChaCha8Rng::from_seed(*blake3::hash(format!("{seed} {purpose}").as_bytes()).as_bytes())
}
