//! Checks that a request acts at most once, and only on its own run.

use std::collections::BTreeMap;

use retune_protocol::request::{Reply, Request, RequestError};
use retune_protocol::view::RunId;

use super::{Observer, Promise};
use crate::process::Pid;

#[derive(Default)]
pub struct Answers {
    /// The first answer to each request that must not act twice, by its author and number.
    first: BTreeMap<(Pid, u64), Option<String>>,
    /// The process of each client.
    authors: BTreeMap<u64, Pid>,
}

impl Observer {
    /// Returns the request's author, which is not `sender` if that is a node which carries a client's link.
    pub fn requested(&mut self, sender: Pid, client: u64, id: u64, request: &Request) -> Pid {
        let author = *self.answers.authors.entry(client).or_insert(sender);
        if !request.is_idempotent() {
            self.answers.first.entry((author, id)).or_default();
        }
        author
    }

    /// The process of a client whose requests have been seen.
    pub fn author(&self, client: u64) -> Option<Pid> {
        self.answers.authors.get(&client).copied()
    }

    /// A request that acted twice has two answers: another epoch or incarnation, or success after a refusal.
    pub fn answered(&mut self, sender: Pid, id: u64, reply: &Result<Reply, RequestError>) {
        let Some(first) = self.answers.first.get_mut(&(sender, id)) else { return };
        let answer = reply.as_ref().map_or("a refusal".into(), |reply| format!("{reply:?}"));
        let first = first.get_or_insert_with(|| answer.clone());
        if *first != answer {
            let what = format!("request {id} of process {sender} got {first}, and then {answer}");
            self.violate(Promise::AtMostOnce, what);
        }
    }

    /// The control store has gone from one run, or none, to another.
    pub fn run_changed(&mut self, old: Option<RunId>, new: Option<RunId>) {
        // A plain stop may be refused, so it counts only once it is committed.
        if let Some(old) = old.filter(|&old| self.run(old).workload.plain_stop.is_some()) {
            self.runs[old.0 as usize - 1].is_stopped = true;
            self.check_plain_stop(old.0 as usize - 1);
        }
        if let Some(old) = old.filter(|&old| !self.run(old).is_stopped) {
            self.violate(Promise::AtMostOnce, format!("run {old} ended, and nobody had asked for that"));
        }
        if let Some(new) = new.filter(|&new| self.run(new).is_stopped) {
            self.violate(Promise::AtMostOnce, format!("run {new} began again after it was stopped"));
        }
    }
}
