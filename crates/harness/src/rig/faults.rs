//! Imposes each fault at its time, and undoes it.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result};
use futures_util::future::try_join_all;
use retune_client::status::{NodeStatus, Status};
use retune_local::etcd::Rejoin;
use tokio::task::spawn_blocking;

use super::Rig;
use crate::conductor::Conductor;
use crate::outside::folder;
use crate::outside::network::Harm;
use crate::record::Event;
use crate::scenario::{Disk, Fault, Kind, Target, Way, dice};
use crate::timetable::sleep;
use crate::who::{Role, Who};

/// Seconds until the operator notices that a member of etcd has come back with an old disk.
const UNNOTICED: f64 = 2.0;
/// After this a fault strikes although it is not safe, so that a repair which never ends shows as a loss.
const SAFETY_TIMEOUT: Duration = Duration::from_secs(60);

/// One of the scenario's faults.
pub struct Saboteur<'a> {
    rig: &'a Rig<'a>,
    index: usize,
    fault: &'a Fault,
}

impl Rig<'_> {
    /// Whether a disk may be lost now, by a status that knows of each node's present process.
    fn is_safe(&self, status: &Status) -> bool {
        let is_current = |node: &NodeStatus| {
            let pid = node.name.parse().ok().and_then(|who| self.member(who).pid());
            node.state == "down" || (pid == Some(node.pid) && !node.catching_up)
        };
        (status.single_copies, status.stale_nodes, status.unreadable_copies) == (0, 0, 0)
            && status.nodes.iter().all(is_current)
    }

    pub fn saboteurs(&self) -> impl Iterator<Item = Saboteur<'_>> {
        self.trial.scenario.faults.iter().enumerate().map(|(index, fault)| Saboteur {
            rig: self,
            index,
            fault,
        })
    }
}

impl Saboteur<'_> {
    pub async fn run(self, conductor: &Conductor<'_>) -> Result<()> {
        let (Fault { at, during, apart, kind, .. }, log) = (self.fault, conductor.log);
        if kind.disk() == Disk::Stale {
            let switches = self.rig.trial.scenario.switches.as_ref().filter(|_| during.is_some());
            log.clock.until(switches.map_or(*at, |switches| switches.first) / 2.0).await;
            let began = log.clock.now();
            self.save_disks().await?;
            for who in self.rig.trial.exposed(self.index) {
                log.note_at(began, Event::Paused { who, seconds: log.clock.now() - began });
            }
        }
        match during {
            Some(moment) => {
                conductor.reach(*moment).await;
                sleep(*at).await;
            }
            None => conductor.fault_clock.until(*at).await,
        }
        let leader =
            self.rig.members.iter().find(|(_, member)| member.borrow().pid() == Some(conductor.leader()));
        let leader = leader.map_or(Role::Controller.number(0), |(&who, _)| who);
        let victims = self.rig.trial.victims(self.index, &[leader]);
        let Some(apart) = apart else { return self.strike(victims, leader, conductor).await };
        let (this, first) = (&self, conductor.fault_clock.now());
        let turns = victims.into_iter().enumerate().map(|(turn, who)| async move {
            conductor.fault_clock.until(first + turn as f64 * apart).await;
            this.strike(vec![who], leader, conductor).await
        });
        try_join_all(turns).await.map(drop)
    }

    pub fn wants_earlier_run(&self) -> bool {
        self.fault.kind.disk() == Disk::EarlierRun
    }

    /// Copies the data of all that it may strike. Each is stopped meanwhile, so that the copy is of one moment.
    pub async fn save_disks(&self) -> Result<()> {
        for who in self.rig.trial.exposed(self.index) {
            let data = self.rig.member(who).data.clone();
            self.rig.member(who).hold();
            copy(data, self.saved(who)).await?;
            self.rig.member(who).release();
        }
        Ok(())
    }

    fn saved(&self, who: Who) -> PathBuf {
        self.rig.folder.path().join(format!("{who}.saved{}", self.index))
    }

    async fn strike(&self, on: Vec<Who>, leader: Who, conductor: &Conductor<'_>) -> Result<()> {
        let (fault, kind) = (self.index, &self.fault.kind);
        let (clock, log) = (&conductor.fault_clock, conductor.log);
        if self.fault.when_safe {
            let safety = async {
                while !conductor.status().await.is_some_and(|status| self.rig.is_safe(&status)) {
                    sleep(0.05).await;
                }
            };
            clock.halted_for(async { _ = tokio::time::timeout(SAFETY_TIMEOUT, safety).await }).await;
        }
        let began = clock.now();
        log.note(Event::FaultBegan { fault, kind: kind.clone(), on: on.clone() });
        let network = self.rig.network.as_ref().filter(|_| kind.is_on_network());
        let harms =
            network.map(|network| network.borrow_mut().impose(self.harms(&on, leader))).transpose()?;
        try_join_all(on.iter().map(|&who| self.begin(who, conductor))).await?;

        let Some(lasting) = self.fault.lasting else { return Ok(()) };
        clock.until(began + lasting).await;
        network.zip(harms).map(|(network, harms)| network.borrow_mut().heal(&harms)).transpose()?;
        try_join_all(on.iter().map(|&who| self.end(who, conductor))).await?;
        let forgetful = on.iter().filter(|who| who.role == Role::Etcd && kind.disk() != Disk::Intact);
        try_join_all(forgetful.map(|&who| self.readmit(who))).await?;
        log.note(Event::FaultEnded { fault, on });
        Ok(())
    }

    fn harms(&self, on: &[Who], leader: Who) -> Vec<Harm> {
        let host =
            |who: &Who| self.rig.member(*who).host.expect("all have one if the network is to be harmed");
        match self.fault.kind {
            Kind::Link { rate, loss, delay } => on
                .iter()
                .map(|who| Harm::Link { host: host(who), rate: rate.map(|it| it.0), loss, delay })
                .collect(),
            Kind::Partition { ref from, one_way } => {
                let everybody = Role::ALL.map(Target::Every);
                let from = if from.is_empty() { &everybody[..] } else { from };
                let others =
                    self.rig.trial.pick(from, &[leader], format_args!("beyond fault {}", self.index));
                let far: Vec<_> = others.iter().filter(|who| !on.contains(who)).map(host).collect();
                let near: Vec<_> = on.iter().map(host).collect();
                let ways = [(Way::Out, near.clone(), far.clone()), (Way::In, far, near)].into_iter();
                let cut = ways.filter(|(way, ..)| one_way.is_none_or(|lost| lost == *way));
                cut.map(|(_, from, to)| Harm::Cut { from, to }).collect()
            }
            _ => vec![],
        }
    }

    async fn begin(&self, who: Who, conductor: &Conductor<'_>) -> Result<()> {
        match self.fault.kind {
            Kind::Kill { .. } => self.kill(who).await?,
            Kind::PowerLoss {} => {
                self.kill(who).await?;
                self.rig.member(who).disk.iter().try_for_each(|disk| disk.medium().lose_power())?;
            }
            Kind::OtherBytes {} => {
                self.kill(who).await?;
                self.rig.member(who).start(&["--other-bytes"])?;
            }
            Kind::Pause {} => self.rig.member(who).hold(),
            Kind::Crowd { cores } => {
                let mut few = self.rig.member(Role::Node.number(0)).cores.clone();
                few.0.truncate(cores.get());
                self.rig.member(who).pid().into_iter().try_for_each(|pid| few.confine(pid))?;
            }
            Kind::FlippedBits { count } => {
                let mut member = self.rig.member(who);
                member.excused = true;
                let mut rng =
                    dice(self.rig.trial.seed, format_args!("bits of {who} in fault {}", self.index));
                folder::flip_bits(&member.data, count, &mut rng)?;
            }
            Kind::Drain {} => conductor.drain(who, true).await,
            Kind::Add { .. } => self.rig.member(who).start(&[])?,
            _ => self.set_condition(who, true)?,
        }
        Ok(())
    }

    async fn end(&self, who: Who, conductor: &Conductor<'_>) -> Result<()> {
        let data = self.rig.member(who).data.clone();
        match self.fault.kind {
            Kind::Kill { disk: Disk::Empty } => folder::empty(&data)?,
            Kind::Kill { disk: Disk::Stale | Disk::EarlierRun } => copy(self.saved(who), data).await?,
            Kind::Pause {} => self.rig.member(who).release(),
            Kind::Crowd { .. } => {
                let member = self.rig.member(who);
                member.pid().into_iter().try_for_each(|pid| member.cores.confine(pid))?;
            }
            Kind::Drain {} => conductor.drain(who, false).await,
            _ => self.set_condition(who, false)?,
        }
        let mut member = self.rig.member(who);
        let killed = matches!(self.fault.kind, Kind::Kill { .. } | Kind::PowerLoss {});
        // A process may stop when its disk fails. Whoever mends the disk starts it again.
        if killed || std::mem::take(&mut member.excused) {
            member.ended();
            member.start(&[])?;
        }
        Ok(())
    }

    /// etcd cannot defend itself against an old disk, so this does what `retune rejoin` does for an operator,
    /// after the member has had a moment to do its worst.
    async fn readmit(&self, who: Who) -> Result<()> {
        self.rig.member(who).excused = true;
        sleep(UNNOTICED).await;
        self.kill(who).await?;
        let mut rejoin = Rejoin::new(&self.rig.lineup, who.number)?;
        rejoin.readmit().await?;
        self.rig.member(who).start(&["--initial-cluster-state", "existing"])?;
        self.rig.member(who).excused = false;
        Ok(rejoin.promote(|| Ok(())).await?)
    }

    /// Turns a lasting condition of a disk or a clock on or off.
    fn set_condition(&self, who: Who, on: bool) -> Result<()> {
        let mut member = self.rig.member(who);
        member.excused |= matches!(self.fault.kind, Kind::FullDisk {} | Kind::FailedSync {});
        match (&self.fault.kind, &member.disk, &member.clock) {
            (Kind::SlowDisk { rate }, Some(disk), _) => disk.medium().rate = on.then_some(rate.0),
            (Kind::FullDisk {}, Some(disk), _) => disk.medium().full = on,
            (Kind::FailedSync {}, Some(disk), _) => disk.medium().failing_syncs = on,
            (Kind::ClockStep { by }, _, Some(clock)) => clock.set(if on { *by } else { 0.0 })?,
            _ => {}
        }
        Ok(())
    }

    async fn kill(&self, who: Who) -> Result<()> {
        let Some(mut child) = self.rig.member(who).kill() else { return Ok(()) };
        while child.try_wait()?.is_none() {
            sleep(0.002).await;
        }
        Ok(())
    }
}

async fn copy(from: PathBuf, to: PathBuf) -> Result<()> {
    spawn_blocking(move || folder::copy(&from, &to)).await?.context("cannot copy a data folder")
}
