//! A cluster of real processes for one test, driven through the commands that users have.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use retune_formats::{Noise, npy};
use retune_graph::{Elem, Shape};
use retune_local::{Lineup, Wish};
use serde_json::Value;
use tempfile::TempDir;

/// Only so that a test that hangs fails. It is no target.
const PATIENCE: Duration = Duration::from_secs(120);
const SMALL: [&str; 5] = ["antennas=16", "channels=64", "taps=4", "beams=8", "integrate=16"];

/// Stops its processes when dropped, and shows their logs if the test has failed.
pub struct Local {
    dir: TempDir,
    commands: AtomicUsize,
}

/// A command that is running. It is killed if dropped.
pub struct Pending {
    line: String,
    child: Child,
    stdout: PathBuf,
    stderr: PathBuf,
}

/// One of the programs in `programs/`, made small.
#[derive(Clone, Copy)]
pub struct Chain(pub &'static str);

impl Chain {
    pub const STANDARD: Chain = Chain("kestrel");
    pub const SEARCH: Chain = Chain("search");

    fn path(self) -> PathBuf {
        Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("../../programs/{}.toml", self.0))
    }

    /// For a command line.
    pub fn words(self) -> String {
        format!("{}.toml -D {}", self.0, SMALL.join(" -D "))
    }

    pub fn load(self) -> retune_stages::Loaded {
        let defines = SMALL.map(|define| define.split_once('=').unwrap());
        retune_stages::load(self.path(), defines.map(|(name, value)| (name.to_owned(), value.to_owned())))
            .unwrap()
    }

    pub fn outputs(self) -> &'static [&'static str] {
        if self.0 == "search" { &["beams", "peaks"] } else { &["beams"] }
    }

    pub fn input_shape(self) -> Shape {
        Shape::new(Elem::Ci8, &[("antenna", 16)])
    }
}

impl Local {
    /// `flags` are those of `retune up`.
    pub fn up(flags: &str) -> Local {
        let local = Local::empty();
        local.retune(&format!("up --dir cluster {flags}"));
        local
    }

    /// With its files written, and nothing started.
    pub fn laid_out(nodes: usize, etcd: bool) -> Local {
        let local = Local::empty();
        Lineup::create(&local.path("cluster"), &Wish { nodes, etcd, ..Wish::default() }).unwrap();
        local
    }

    fn empty() -> Local {
        let local = Local { dir: tempfile::tempdir().unwrap(), commands: AtomicUsize::new(0) };
        for chain in [Chain::STANDARD, Chain::SEARCH] {
            fs::copy(chain.path(), local.path(&format!("{}.toml", chain.0))).unwrap();
        }
        local
    }

    /// In the folder where commands run.
    pub fn path(&self, name: &str) -> PathBuf {
        self.dir.path().join(name)
    }

    pub fn lineup(&self) -> Lineup {
        Lineup::open(&self.path("cluster")).unwrap()
    }

    pub fn start(&self, line: &str) -> Pending {
        let number = self.commands.fetch_add(1, Ordering::Relaxed);
        let [stdout, stderr] = ["out", "err"].map(|kind| self.path(&format!("{number}.{kind}")));
        let mut command = Command::new(env!("CARGO_BIN_EXE_retune"));
        command
            .args(["-c", "cluster/cluster.toml"])
            .args(line.split_whitespace())
            .current_dir(self.dir.path());
        command
            .stdin(Stdio::null())
            .stdout(File::create(&stdout).unwrap())
            .stderr(File::create(&stderr).unwrap());
        Pending { line: line.into(), child: command.spawn().unwrap(), stdout, stderr }
    }

    /// Demands success, and returns what it printed.
    pub fn retune(&self, line: &str) -> String {
        self.start(line).finish()
    }

    /// Demands failure, and returns the complaint as one line.
    pub fn refusal(&self, line: &str) -> String {
        let complaint = self.start(line).outcome().expect_err(line);
        complaint.split_whitespace().filter(|word| !["│", "|"].contains(word)).collect::<Vec<_>>().join(" ")
    }

    pub fn status(&self) -> Value {
        serde_json::from_str(&self.retune("status --json")).unwrap()
    }

    pub fn wait_for(&self, what: &str, holds: impl Fn(&Value) -> bool) {
        wait_for(what, || holds(&self.status()));
    }

    /// Writes `in.npy`.
    pub fn make_input(&self, seed: u64, tokens: u64) {
        let shape = Chain::STANDARD.input_shape();
        let mut file = npy::Writer::create(self.path("in.npy"), &shape).unwrap();
        file.append(&Noise::new(seed, 0).make(&shape, 0..tokens, &shape.whole())).unwrap();
        file.finish().unwrap();
    }

    /// Reads each output to a file of its name.
    pub fn read(&self, chain: Chain) -> Vec<Pending> {
        chain.outputs().iter().map(|name| self.start(&format!("read {name} --to {name}.npy"))).collect()
    }

    /// Waits for the readers, and compares their files with what `judge` (`reference` or `run`) makes of `in.npy`.
    pub fn check(&self, chain: Chain, readers: Vec<Pending>, judge: &str) {
        let outputs = chain.outputs().iter().map(|name| format!(" --output {name}=true-{name}.npy"));
        let outputs: String = outputs.collect();
        self.retune(&format!("{judge} {} --input antennas=in.npy{outputs}", chain.words()));
        for (name, reader) in chain.outputs().iter().zip(readers) {
            reader.finish();
            let [got, wanted] =
                ["", "true-"].map(|it| fs::read(self.path(&format!("{it}{name}.npy"))).unwrap());
            let differs = got.iter().zip(&wanted).position(|(got, wanted)| got != wanted);
            assert_eq!((got.len(), differs), (wanted.len(), None), "`{name}` differs from the reference");
            assert!(wanted.len() > 1024, "there is hardly any output to compare");
        }
    }
}

impl Drop for Local {
    fn drop(&mut self) {
        let Ok(lineup) = Lineup::open(&self.path("cluster")) else { return };
        if std::thread::panicking() {
            let mut status = self.start("status --json");
            std::thread::sleep(Duration::from_secs(1));
            let _ = status.child.kill();
            eprintln!("{}", fs::read_to_string(&status.stdout).unwrap_or_default());
            lineup.processes().iter().for_each(|it| eprintln!("--- {}\n{}", it.name, it.last_words()));
        }
        let _ = lineup.down();
        // The cluster rides out a crash, so one could pass unnoticed.
        for process in lineup.processes().iter().filter(|_| !std::thread::panicking()) {
            let log = fs::read_to_string(&process.log).unwrap_or_default();
            assert!(!log.contains("panicked"), "{} crashed:\n{log}", process.name);
        }
    }
}

impl Pending {
    pub fn pid(&self) -> u32 {
        self.child.id()
    }

    pub fn finish(self) -> String {
        let line = self.line.clone();
        self.outcome().unwrap_or_else(|error| panic!("`retune {line}` failed:\n{error}"))
    }

    pub fn finish_with_bytes(self) -> Vec<u8> {
        let stdout = self.stdout.clone();
        self.finish();
        fs::read(stdout).unwrap()
    }

    /// What it printed, on standard error if it failed.
    pub fn outcome(mut self) -> Result<String, String> {
        wait_for(&format!("`retune {}` to end", self.line), || self.child.try_wait().unwrap().is_some());
        let read = |path| String::from_utf8_lossy(&fs::read(path).unwrap()).into_owned();
        if self.child.wait().unwrap().success() { Ok(read(&self.stdout)) } else { Err(read(&self.stderr)) }
    }
}

impl Drop for Pending {
    fn drop(&mut self) {
        let _ = self.child.kill().and_then(|()| self.child.wait());
    }
}

pub fn wait_for(what: &str, mut holds: impl FnMut() -> bool) {
    let start = Instant::now();
    while !holds() {
        assert!(start.elapsed() < PATIENCE, "gave up waiting for {what}");
        std::thread::sleep(Duration::from_millis(10));
    }
}
