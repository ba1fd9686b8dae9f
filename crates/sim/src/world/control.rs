//! The control store and its elections. It guards a commit by the version alone, the least that a real one does.

use std::collections::BTreeMap;
use std::time::Duration;

use retune_graph::Position;
use retune_protocol::controller::SideRecords;
use retune_protocol::limits::MAX_COMMIT_BYTES;
use retune_protocol::view::{State, View};
use retune_protocol::{Time, ViewVersion};

use super::trace::BriefView;
use super::{Event, Host, World};
use crate::chance::ms;
use crate::faults::upgrade::check_finished;
use crate::faults::{check_hosts_of_commit, check_spread};
use crate::observer::{Promise, check_leads, check_proposal};
use crate::process::{Input, Pid, start_fillers};
use crate::scenario::Step;

const LEASE: Duration = ms(1000);
pub(super) const ELECTION_EVERY: Duration = ms(150);

#[derive(Clone, Default)]
pub struct Records {
    pub version: ViewVersion,
    entries: BTreeMap<String, Vec<u8>>,
    /// The same, decoded, for the faults to aim by.
    pub view: View,
}

#[derive(Default)]
pub struct ControlStore {
    pub records: Records,
    pub backup: Records,
    pub down_until: Time,
    /// Until then a controller is not told whether its commits took.
    pub uncertain_until: Time,
    /// A controller whose way to the store hangs, and until when. It does not learn meanwhile that it was deposed.
    pub stranded: Option<(Pid, Time)>,
    pub leader: Option<Pid>,
    renewed: Time,
    /// Numbers the terms of office.
    pub elections: u64,
    /// When the weather held a commit up for over 100 ms.
    pub slow_commits: Vec<std::ops::Range<Time>>,
}

impl ControlStore {
    /// For how much of this time the weather held up slow commits.
    pub fn held_during(&self, time: std::ops::Range<Time>) -> Duration {
        self.slow_commits.iter().map(|it| it.end.min(time.end).saturating_sub(it.start.max(time.start))).sum()
    }
}

pub struct Commit {
    pub pid: Pid,
    pub term: u64,
    pub expect: ViewVersion,
    pub version: ViewVersion,
    pub entries: Vec<(String, Vec<u8>)>,
}

impl World {
    fn reaches_store(&self, pid: Pid) -> bool {
        let (host, store) = (self.processes[pid].host, Host::ControlStore);
        self.agenda.now >= self.control.down_until
            && self.stranded_for(pid).is_zero()
            && self.network.passes(host, store)
            && self.network.passes(store, host)
    }

    fn stranded_for(&self, pid: Pid) -> Duration {
        let stranded = self.control.stranded.filter(|&(stranded, _)| stranded == pid);
        stranded.map_or(Duration::ZERO, |(_, until)| until.saturating_sub(self.agenda.now))
    }

    pub(super) fn hold_election(&mut self) {
        self.agenda.after(ELECTION_EVERY, Event::Election);
        start_fillers(self);
        let now = self.agenda.now;
        let is_fit = |&pid: &Pid| self.processes[pid].is_running(now) && self.reaches_store(pid);
        if self.control.leader.as_ref().is_some_and(is_fit) {
            self.control.renewed = now;
        } else if self.control.leader.is_none() || now >= self.control.renewed + LEASE {
            let all = (0..self.scenario.controllers)
                .filter_map(|index| self.network.listeners.get(&Host::Controller(index)));
            let fit: Vec<Pid> = all.copied().filter(is_fit).collect();
            self.depose();
            if !fit.is_empty() {
                let pid = self.chance.pick(&fit);
                let entries: Vec<_> = self.control.records.entries.clone().into_iter().collect();
                let view = View::from_entries(&entries).expect("the store has what was committed");
                self.tally.elections_in_a_switch += u64::from(view.plans.proposed.is_some());
                self.tally.elections_on_probation += u64::from(view.plans.log.len() > 1);
                self.control.elections += 1;
                (self.control.leader, self.control.renewed) = (Some(pid), now);
                let side_records = SideRecords::from_entries(&entries, &view);
                self.post(pid, Input::Elected(self.control.elections, Box::new(view), side_records));
            }
        }
    }

    /// The leader goes on talking until it finds out.
    pub fn depose(&mut self) {
        if let Some(pid) = self.control.leader.take() {
            let delay = self.chance.spread(ms(6000)).max(self.stranded_for(pid));
            self.agenda.after(delay, Event::Post(pid, Input::Deposed(self.control.elections)));
        }
    }

    pub fn commit(&mut self, commit: Commit) {
        let bytes = commit.entries.iter().map(|(key, value)| key.len() + value.len()).sum();
        self.tally.largest_commit = self.tally.largest_commit.max(bytes);
        if bytes > MAX_COMMIT_BYTES {
            self.observer
                .violate(Promise::Bounds, format!("a commit of {bytes} bytes is too large for the store"));
        }
        let mut delay = self.chance.heavy(ms(3), self.weather.worst);
        self.control.slow_commits.extend((delay > ms(100)).then(|| self.agenda.now..self.agenda.now + delay));
        if self.agenda.now < self.control.uncertain_until || !self.reaches_store(commit.pid) {
            let gives_up = self.chance.spread(ms(2000)).max(self.stranded_for(commit.pid));
            self.agenda.after(gives_up, Event::Post(commit.pid, Input::Deposed(commit.term)));
            if self.chance.odds(0.5) {
                return;
            }
            delay = self.chance.spread(ms(3000));
            return self.agenda.after(delay, Event::Commit(Commit { term: 0, ..commit }));
        }
        self.agenda.after(delay, Event::Commit(commit));
    }

    pub(super) fn apply_commit(&mut self, commit: Commit) {
        let has_accepted_loss = self.has_accepted_loss();
        let (records, delay) = (&mut self.control.records, self.chance.heavy(ms(1), self.weather.worst));
        if records.version != commit.expect {
            return self.agenda.after(delay, Event::Post(commit.pid, Input::Deposed(commit.term)));
        }
        self.agenda.after(delay, Event::Post(commit.pid, Input::Committed(commit.term)));
        let (new, old) =
            (View::from_entries(&commit.entries).expect("a commit decodes"), records.view.plans.clone());
        if let Err(error) = new.check_budgets() {
            self.observer.violate(Promise::Bounds, error.to_string());
        }
        records.version = commit.version;
        records.entries.extend(commit.entries);
        let is_checked = !self.scenario.is_garbled && self.mischief.rolled_back.is_none();
        if is_checked && new.run.changed > ViewVersion(0) && new.run_id() != records.view.run_id() {
            self.observer.run_changed(records.view.run_id(), new.run_id());
        }
        let view = &mut records.view;
        let is_quiet =
            new.ends.resumptions.last().is_some_and(|it| it.version == commit.version && !it.follows_a_loss);
        self.tally.expulsions += u64::from(new.marks.last_expulsion == commit.version && !is_quiet);
        let juries = view.sources.iter().zip(new.sources.iter()).filter(|(old, _)| old.jury.is_some());
        self.tally.juries_renewed +=
            juries.filter(|(old, new)| old.adoptions.latest() != new.adoptions.latest()).count() as u64;
        let is_upgrade = new.cluster_version.changed > ViewVersion(0) && commit.expect > ViewVersion(0);
        macro_rules! take {
            ($($section:ident)*) => { $(if new.$section.changed > ViewVersion(0) { view.$section = new.$section; })* };
        }
        take!(cluster_version roster spread run amendments plans placements tables sources losses ends marks);

        if is_checked {
            self.observer.fills_committed(view);
            self.observer.losses_committed(view, &self.disks, &mut self.tally.losses);
            self.observer.waivers_committed(view, &self.disks);
            self.observer.resumptions_committed(view, has_accepted_loss, &mut self.tally.losses);
            self.observer.ends_committed(view);
            self.observer.amendments_committed(view, &mut self.tally);
            self.observer.marks_committed(view);
        }

        let down = view.roster.0.iter().filter(|member| member.state == State::Down);
        self.tally.marked_down.extend(down.map(|member| member.profile.name.clone()));
        let left_out = view.roster.serving().count().saturating_sub(view.plans.basis.len());

        let plans = view.plans.clone();
        self.trace(commit.pid, format_args!("committed {}", BriefView(&self.control.records.view)));
        let epochs = |plans: &retune_protocol::view::Plans| {
            (plans.proposed.as_ref().map(|entry| entry.epoch), plans.log.last().map(|entry| entry.epoch))
        };
        let ((was_proposed, was_last), (proposed, last)) = (epochs(&old), epochs(&plans));
        self.check_tables();
        if is_checked {
            check_hosts_of_commit(self);
        }
        check_leads(self);
        if is_upgrade {
            check_finished(self);
        }
        if is_checked && self.control.records.view.roster.changed == commit.version {
            check_spread(self);
        }
        let is_proposal = proposed > was_proposed && plans.undone().is_none();
        if is_proposal {
            check_proposal(self);
        }
        self.observer.switching(self.agenda.now, &self.control.records.view);
        if was_last.is_some() && last.is_some() {
            let steps = [
                (Step::Proposed, is_proposal),
                (Step::Committed, last > was_last),
                (Step::Retired, plans.log.len() < old.log.len() && last >= was_last),
                (Step::Undone, last < was_last),
            ];
            let epochs = plans.log[plans.log.len() - 1].epoch.0 + 1 - plans.log[0].epoch.0;
            let outlived = epochs - plans.log.len() as u64;
            self.tally.retired_out_of_turn = self.tally.retired_out_of_turn.max(outlived);
            if last < was_last {
                self.tally.undone += 1;
                // A store that was rolled back can have one switch undone twice.
                self.tally.switches = self.tally.switches.saturating_sub(1);
            }
            if last > was_last {
                self.tally.held_switches += u64::from(plans.log.last().is_some_and(|entry| entry.held));
                self.tally.most_left_out = self.tally.most_left_out.max(left_out);
                (self.tally.switches, self.tally.last_switch) = (self.tally.switches + 1, self.agenda.now);
            }
            if last == was_last && plans.log[0].epoch > old.log[0].epoch {
                self.count_retirement(old.log[1].cut);
            }
            steps.into_iter().filter(|&(_, reached)| reached).for_each(|(step, _)| self.reach(step));
        }
    }

    /// The oldest plan has gone, which served up to `cut`.
    fn count_retirement(&mut self, cut: Position) {
        let Some(run) = self.control.records.view.run_id() else { return };
        let record = self.observer.run(run);
        let mut readings = record.workload.readings.iter().zip(&record.readings);
        let is_reached = readings.any(|(plan, read)| {
            record.graph.position_of(record.graph.outputs[plan.output].stream, read.taken) >= cut
        });
        self.tally.retired_before_the_cut += u64::from(!is_reached);
        self.tally.longest_overlap = self.tally.longest_overlap.max(self.agenda.now - self.tally.last_switch);
    }
}
