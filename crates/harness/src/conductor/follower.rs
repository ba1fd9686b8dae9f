//! Reads the record while it is being written, to know how a trial is going.

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::Result;

use crate::judge::DEADLINE;
use crate::record::{CONDUCTOR, Event, Tail, file_of};
use crate::trial::Trial;
use crate::who::{Role, Who};

pub struct Follower<'a> {
    trial: &'a Trial,
    tails: Vec<Tail>,
    /// Tokens acknowledged or received.
    tokens: BTreeMap<Who, u64>,
    finished: Vec<Who>,
    /// When any client last got anywhere.
    pub moved: f64,
}

impl<'a> Follower<'a> {
    pub fn new(trial: &'a Trial, records: &Path) -> Follower<'a> {
        let taps = Role::Source.first(trial.job.sources.len()).chain(trial.everyone(Role::Consumer));
        let tokens: BTreeMap<Who, u64> = taps.map(|who| (who, 0)).collect();
        let clients = trial.everyone(Role::Source).chain(trial.everyone(Role::Consumer));
        let files = clients.map(|who| file_of(records, who)).chain([file_of(records, CONDUCTOR)]);
        Follower { trial, tails: files.map(Tail::new).collect(), tokens, finished: vec![], moved: 0.0 }
    }

    /// Returns all that is new.
    pub fn catch_up(&mut self) -> Result<Vec<Event>> {
        let mut events = vec![];
        for tail in &mut self.tails {
            for entry in tail.news()? {
                let reached = match entry.event {
                    // Two suppliers may speak of one slice, in any order.
                    Event::Acknowledged { source, upto } => {
                        let who = Role::Source.number(source);
                        Some((who, upto.max(self.tokens[&who])))
                    }
                    Event::Received { consumer, ref tokens } => {
                        Some((Role::Consumer.number(consumer), tokens.end))
                    }
                    _ => None,
                };
                self.moved = reached.map_or(self.moved, |_| self.moved.max(entry.at));
                self.tokens.extend(reached);
                self.finished.extend(match entry.event {
                    Event::Closed { source } => Some(Role::Source.number(source)),
                    Event::Ended { consumer } => Some(Role::Consumer.number(consumer)),
                    _ => None,
                });
                events.push(entry.event);
            }
        }
        Ok(events)
    }

    pub fn is_finished(&self) -> bool {
        self.tokens.keys().all(|who| self.finished.contains(who))
    }

    /// The position that the hindmost source or punctual consumer waits for.
    pub fn position(&self, role: Role) -> u64 {
        let job = &self.trial.job;
        let taps = if role == Role::Source { &job.sources } else { &job.consumers };
        let clients =
            self.tokens.iter().filter(|(who, _)| who.role == role && taps[who.number].is_punctual());
        clients.map(|(who, &tokens)| job.position_of(&taps[who.number], tokens)).min().unwrap_or(0)
    }

    /// For how long that has been due.
    pub fn lag(&self, role: Role, now: f64) -> f64 {
        let position = self.position(role);
        if position < self.trial.end() {
            (now - self.trial.timetable.due(position + 1)).max(0.0)
        } else {
            0.0
        }
    }

    /// Why the rate can no longer turn out to be sustained, however the rest goes.
    pub fn lost_cause(&self, now: f64) -> Option<&'static str> {
        let load = &self.trial.scenario.load;
        // Seconds of the measured part that are past the deadline and still not through.
        let overdue = |role, limit: f64| {
            (now - limit).min(load.window().end) - (now - self.lag(role, now)).max(load.warm_up)
        };
        let tolerated = 0.01 * load.hold * self.trial.job.consumers.len() as f64;
        if overdue(Role::Source, DEADLINE) > 0.1 {
            Some("acknowledgements fell behind")
        } else if overdue(Role::Consumer, load.max_p99) > 0.1 + tolerated {
            Some("output fell behind")
        } else {
            None
        }
    }
}
