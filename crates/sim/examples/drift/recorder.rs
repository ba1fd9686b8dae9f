//! Leaves the record and the timeline of a trial as `retune bench` does, so that `bench/late-outputs.py` reads both.

use std::fs::File;
use std::path::Path;
use std::sync::{Arc, Mutex};

use retune_harness::record::{CONDUCTOR, Event, Log, scenario_file};
use retune_harness::scenario::Scenario;
use retune_harness::timetable::Clock;
use retune_harness::who::{Role, Who};
use retune_protocol::Time;
use tracing_subscriber::fmt::format::Writer;
use tracing_subscriber::fmt::time::FormatTime;
use tracing_subscriber::util::SubscriberInitExt;

pub struct Recorder {
    record: Log,
    logs: Vec<(Who, Arc<File>)>,
    speaker: Speaker,
    /// Keeps this thread's log lines coming here.
    _guard: Box<dyn std::any::Any>,
}

/// The model's time, and the log of the process that is taking its step.
#[derive(Clone)]
struct Speaker(Arc<Mutex<(Time, Arc<File>)>>);

impl FormatTime for Speaker {
    fn format_time(&self, writer: &mut Writer<'_>) -> std::fmt::Result {
        let now = self.0.lock().expect("nothing panics with the lock").0.as_secs_f64();
        write!(writer, "1970-01-01T00:{:02}:{:06.3}Z", (now / 60.0) as u64, now % 60.0)
    }
}

impl Recorder {
    pub fn new(folder: &Path, scenario: &Scenario) -> anyhow::Result<Recorder> {
        std::fs::create_dir(folder)?;
        std::fs::write(scenario_file(folder), toml::to_string(scenario)?)?;
        let mut logs = Vec::new();
        for who in Role::Controller.first(1).chain(Role::Node.first(scenario.cluster.nodes)) {
            logs.push((who, Arc::new(File::create(folder.join(format!("{who}.log")))?)));
        }
        let speaker = Speaker(Arc::new(Mutex::new((Time::ZERO, logs[0].1.clone()))));
        let current = speaker.clone();
        let lines = tracing_subscriber::fmt()
            .with_env_filter("timeline=trace")
            .with_ansi(false)
            .with_timer(speaker.clone())
            .with_writer(move || current.0.lock().expect("nothing panics with the lock").1.clone());
        let record = Log::open(folder, CONDUCTOR, Clock::starting_at(0.0))?;
        Ok(Recorder { record, logs, speaker, _guard: Box::new(lines.finish().set_default()) })
    }

    /// The log lines that follow are this process's.
    pub fn turn_to(&self, now: Time, who: Who) {
        let (_, log) = self.logs.iter().find(|log| log.0 == who).expect("every server has a log");
        *self.speaker.0.lock().expect("nothing panics with the lock") = (now, log.clone());
    }

    pub fn note(&self, at: f64, event: Event) {
        self.record.note_at(at, event);
    }
}
