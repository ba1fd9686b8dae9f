//! Brings back a member of etcd that has lost its disk.
//!
//! Under its old identity it would vote as if it had never promised anything. So it is removed, added as a
//! learner, and given a vote only when it has caught up.

use std::thread::sleep;
use std::time::{Duration, Instant};

use serde_json::{Value, json};

use crate::{Error, Lineup, Process, Result, Role};

/// etcd allows a change of members only after they have all been in touch for some seconds.
const PATIENCE: Duration = Duration::from_secs(60);

type Answer<T> = std::result::Result<T, Box<dyn std::error::Error>>;

/// The one member without data, if the others have theirs. With fewer than two there is nothing to learn from.
pub(crate) fn emptied(processes: &[Process]) -> Option<usize> {
    let is_empty = |process: &Process| process.role == Role::Etcd && !process.dir.join("member/wal").exists();
    let mut empty = (0..processes.len()).filter(|&index| is_empty(&processes[index]));
    empty.next().filter(|_| empty.next().is_none())
}

/// Afterwards the member can be started with `--initial-cluster-state existing`.
pub fn readmit(lineup: &Lineup, member: usize) -> Result<()> {
    let peer = lineup.etcd_peer_url(member);
    persist(lineup, |url| {
        for old in members(url)?.iter().filter(|old| old["peerURLs"][0] == peer) {
            call(url, "remove", json!({ "ID": old["ID"] }))?;
        }
        call(url, "add", json!({ "peerURLs": [peer], "isLearner": true })).map(drop)
    })
}

pub fn promote_learners(lineup: &Lineup) -> Result<()> {
    persist(lineup, |url| {
        for learner in members(url)?.iter().filter(|member| member["isLearner"] == true) {
            call(url, "promote", json!({ "ID": learner["ID"] }))?;
        }
        Ok(())
    })
}

/// Tries the members in turn.
fn persist(lineup: &Lineup, attempt: impl Fn(&str) -> Answer<()>) -> Result<()> {
    let deadline = Instant::now() + PATIENCE;
    for url in lineup.etcd_urls().iter().cycle() {
        match attempt(url) {
            Ok(()) => break,
            Err(error) if Instant::now() > deadline => return Err(Error::Etcd(error.to_string())),
            Err(_) => sleep(Duration::from_millis(200)),
        }
    }
    Ok(())
}

fn members(url: &str) -> Answer<Vec<Value>> {
    Ok(call(url, "list", json!({}))?["members"].as_array().ok_or("no list of members")?.clone())
}

/// Through etcd's JSON gateway.
fn call(url: &str, verb: &str, request: Value) -> Answer<Value> {
    let post = ureq::post(format!("{url}/v3/cluster/member/{verb}")).config();
    let post =
        post.proxy(None).http_status_as_error(false).timeout_global(Some(Duration::from_secs(5))).build();
    let mut response = post.send(request.to_string())?;
    let text = response.body_mut().read_to_string()?;
    if response.status().is_success() { Ok(serde_json::from_str(&text)?) } else { Err(text.into()) }
}
