//! The record: what each client sent and got, and what was done to the cluster, as lines of JSON.
//!
//! Each process appends to a file of its own, a line at a time, so a record survives its writer's death
//! and those of many machines merge by being put in one folder.

use std::fs::File;
use std::io::{BufRead, BufReader, Write};
use std::ops::Range;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};

use crate::outside::usage::Usage;
use crate::scenario::{Kind, SwitchStep};
use crate::timetable::Clock;
use crate::who::{Who, list};

use retune_compiler::Epoch;

/// The writer of all that is not written by a client, a meter or a checker.
pub const CONDUCTOR: &str = "conductor";

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Entry {
    pub at: f64,
    pub event: Event,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Event {
    /// Of a source, with counts of its input's tokens. A supplier gives the number of the slice, and not its own.
    Sent {
        source: usize,
        upto: u64,
    },
    /// The processor seconds that it took to make its samples since it last said so.
    Made {
        source: usize,
        seconds: f64,
    },
    Acknowledged {
        source: usize,
        upto: u64,
    },
    /// A restarted source, or a supplier that has taken it over, was told how much of its slice the cluster has.
    Adopted {
        source: usize,
        upto: u64,
    },
    /// Other bytes were offered for tokens that had been acknowledged.
    Forged {
        source: usize,
        tokens: Range<u64>,
        accepted: bool,
        answer: String,
    },
    Closed {
        source: usize,
    },

    /// Of a consumer, with numbers of its output's tokens.
    Subscribed {
        consumer: usize,
        from: u64,
    },
    Received {
        consumer: usize,
        tokens: Range<u64>,
    },
    Got(Digest),
    Ended {
        consumer: usize,
    },

    /// The client library gave a client an error.
    Rejected {
        client: Who,
        why: String,
    },

    /// What a run in one process gives.
    Expected(Digest),
    /// What the plain reference gives.
    Plain(Digest),

    /// Requested switches count from 1.
    Switch {
        number: usize,
        step: SwitchStep,
    },
    /// The cluster said that update number so-and-so, asked for at that time, takes effect `from` there.
    Updated {
        number: usize,
        asked: f64,
        from: u64,
    },
    /// The cluster would not switch, update or drain.
    RequestFailed {
        what: String,
        why: String,
    },
    /// A new plan, whoever asked for it, was first seen.
    Epoch {
        epoch: Epoch,
        cut: u64,
    },
    /// A plan was first seen to have left the view.
    Retired {
        epoch: Epoch,
    },
    FaultBegan {
        fault: usize,
        kind: Kind,
        on: Vec<Who>,
    },
    FaultEnded {
        fault: usize,
        on: Vec<Who>,
    },
    Paused {
        who: Who,
        seconds: f64,
    },
    /// `sudden` tells a step from a drift.
    Slowed {
        who: Who,
        speed: f64,
        sudden: bool,
    },
    /// A process ended with no fault to explain it.
    Died {
        who: Who,
        how: String,
    },
    /// Processor seconds so far, over all its lives, and bytes of memory.
    Usage {
        who: Who,
        cpu: f64,
        memory: u64,
        peak: u64,
    },
    /// Seconds so far for which the cluster's cores have run anything at all.
    Cores {
        busy: f64,
    },
    /// Bytes that have crossed a machine's network so far.
    Network {
        machine: String,
        bytes: u64,
    },
    /// The part of those bytes that went from one host to another.
    Crossing {
        machine: String,
        bytes: u64,
    },
    /// The cluster's own count so far, which nothing outside it can make.
    Work {
        done: f64,
        repeated: f64,
    },
    /// What `status` told the operator.
    Status {
        single_copies: u64,
        waiting_for: Vec<String>,
    },
    /// The trial was cut short, because it was clear that its rate would not be sustained.
    Abandoned {
        why: String,
    },
    /// When the trial's clock showed zero, in seconds since 1970. It dates the lines of the processes' logs.
    Began {
        unix_time: f64,
    },
    /// How the cluster was confined, and what a reader of the report must know about that.
    Setting {
        cores: usize,
        notes: Vec<String>,
    },
}

/// The hash of one consumer's slice of some tokens.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Digest {
    pub consumer: usize,
    pub tokens: Range<u64>,
    pub hash: String,
}

/// One process's part of the record.
pub struct Log {
    file: File,
    pub clock: Clock,
}

impl Log {
    pub fn open(folder: &Path, writer: impl std::fmt::Display, clock: Clock) -> Result<Log> {
        let path = file_of(folder, writer);
        std::fs::create_dir_all(folder)?;
        let file = File::options().create(true).append(true).open(&path);
        Ok(Log { file: file.with_context(|| format!("cannot write {}", path.display()))?, clock })
    }

    pub fn note(&self, event: Event) {
        self.note_at(self.clock.now(), event);
    }

    pub fn note_at(&self, at: f64, event: Event) {
        let line = serde_json::to_string(&Entry { at, event }).expect("events are plain data");
        (&self.file).write_all((line + "\n").as_bytes()).expect("a trial means nothing without its record");
    }
}

/// The scenario of a trial on this machine, with its rate and all settings filled in.
pub fn scenario_file(folder: &Path) -> PathBuf {
    folder.join("scenario.toml")
}

pub fn file_of(folder: &Path, writer: impl std::fmt::Display) -> PathBuf {
    folder.join(format!("{writer}.jsonl"))
}

/// Follows a file that is still being written.
pub struct Tail {
    path: PathBuf,
    reader: Option<BufReader<File>>,
    line: String,
}

impl Tail {
    pub fn new(path: PathBuf) -> Tail {
        Tail { path, reader: None, line: String::new() }
    }

    /// The whole lines since the last call.
    pub fn news(&mut self) -> Result<Vec<Entry>> {
        self.reader = self.reader.take().or_else(|| File::open(&self.path).ok().map(BufReader::new));
        let mut entries = vec![];
        let Some(reader) = &mut self.reader else { return Ok(entries) };
        while reader.read_line(&mut self.line)? > 0 && self.line.ends_with('\n') {
            let entry = serde_json::from_str(&std::mem::take(&mut self.line));
            entries.push(entry.with_context(|| format!("{} is damaged", self.path.display()))?);
        }
        Ok(entries)
    }
}

/// Everything under `folder`, at any depth. Each writer's entries stay in their order.
pub fn merge(folder: &Path) -> Result<Vec<Entry>> {
    let mut entries = vec![];
    for file in walkdir::WalkDir::new(folder).sort_by_file_name() {
        let path = file?.into_path();
        if path.extension().is_some_and(|extension| extension == "jsonl") {
            entries.extend(Tail::new(path).news()?);
        }
    }
    Ok(entries)
}

impl Event {
    pub fn usage(who: Who, Usage { cpu, memory, peak }: Usage) -> Event {
        Event::Usage { who, cpu, memory, peak }
    }

    /// What to tell a person who is watching, if anything.
    pub fn news(&self) -> Option<String> {
        Some(match self {
            Event::Switch { number, step: SwitchStep::Prepare } => format!("switch {number} requested"),
            Event::RequestFailed { what, why } => format!("{what} failed: {why}"),
            Event::Updated { number, from, .. } => format!("update {number} set for position {from}"),
            Event::Epoch { epoch, .. } => format!("plan {epoch} committed"),
            Event::FaultBegan { kind, on, .. } => format!("{kind}: {}", list(on)),
            Event::FaultEnded { on, .. } => format!("restored: {}", list(on)),
            Event::Paused { who, seconds } if *seconds >= 0.2 => format!("{who} paused for {seconds:.1} s"),
            Event::Slowed { who, speed, sudden: true } => {
                format!("{who} runs at {:.0}% speed", speed * 100.0)
            }
            Event::Forged { source, answer, .. } => format!("source{source} sent other bytes: {answer}"),
            Event::Died { who, how } => format!("{who} died: {how}"),
            Event::Rejected { client, why } => format!("{client} was rejected: {why}"),
            Event::Abandoned { why } => format!("abandoned: {why}"),
            _ => return None,
        })
    }
}
