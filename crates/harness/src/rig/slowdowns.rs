//! How the rig slows and stops its own nodes.

use anyhow::Result;

use super::Rig;
use crate::disturbance::{Brakes, Disturbance};
use crate::record::Log;
use crate::who::Who;

impl Rig<'_> {
    pub async fn disturb(&self, log: &Log) -> Result<()> {
        Disturbance { trial: self.trial, brakes: self }.play(log).await
    }
}

impl Brakes for Rig<'_> {
    fn has(&self, node: Who) -> bool {
        self.members.contains_key(&node)
    }

    fn throttle(&self, node: Who, speed: f64) -> Result<bool> {
        let cluster = &self.trial.scenario.cluster;
        let share = speed * cluster.core_share;
        let cores = (share < 1.0).then_some(share * cluster.cores as f64);
        Ok(self.member(node).quota.as_ref().map(|quota| quota.limit(cores)).transpose()?.is_some())
    }

    fn hold(&self, node: Who) {
        self.member(node).hold();
    }

    fn release(&self, node: Who) {
        self.member(node).release();
    }
}
