//! Standing credit: how many bytes each source may send without an offer and a grant. Its receipts renew it.
//!
//! All sources may use their credit at the same moment. So those on other machines share only what the link carries in
//! [`BURST`], as with the unscheduled bytes of Homa, and the rest of a frame waits for grants. Credit that is not used
//! holds nobody up. A source beside the node does not use the link, and only memory limits its credit.

use std::collections::BTreeMap;
use std::time::Duration;

use retune_buffer::PAGE;

use super::grant_queue::SENDER_WINDOW;
use crate::machine::ms;
use crate::model::block::Label;
use crate::{Incarnation, Link};

const BURST: Duration = ms(25);
/// A source beside the node may have so many blocks wait for a sync, up to so many bytes.
const LOCAL_BLOCKS: usize = 64;
const LOCAL_BYTES: usize = 32 << 20;
/// Either kind of credit may take one of so many parts of the node's room for blocks and tasks.
const MEMORY_PARTS: usize = 12;

#[derive(Default)]
pub(super) struct Credits {
    senders: BTreeMap<Link, Account>,
    remote: Pool,
    local: Pool,
}

#[derive(Clone, Copy, Default)]
struct Account {
    bytes: usize,
    is_local: bool,
    /// A later one on the same link has not been told.
    incarnation: Incarnation,
}

#[derive(Default)]
struct Pool {
    given: usize,
    budget: usize,
}

impl Credits {
    /// All that may arrive unasked.
    pub fn bytes(&self) -> usize {
        // A sender that has fallen quiet is not told that its credit has shrunk, and must not keep the memory.
        [&self.remote, &self.local].iter().map(|pool| pool.given.min(pool.budget)).sum()
    }

    /// `link_rate` is in bytes a second. Until it is known, no other machine gets credit.
    pub fn set_budgets(&mut self, room: usize, link_rate: Option<f64>) {
        self.local.budget = room / MEMORY_PARTS;
        self.remote.budget = self.local.budget.min((link_rate.unwrap_or(0.0) * BURST.as_secs_f64()) as usize);
    }

    fn pool(&mut self, is_local: bool) -> &mut Pool {
        if is_local { &mut self.local } else { &mut self.remote }
    }

    /// One of so many `sources` has sent a block. Returns its credit if that has changed.
    pub fn review(&mut self, link: Link, label: Label, is_local: bool, sources: usize) -> Option<usize> {
        let (block, incarnation) = (label.len.max(PAGE), label.incarnation);
        let old = self.senders.get(&link).copied().unwrap_or_default();
        let known = if old.incarnation == incarnation { old.bytes } else { 0 };
        // The estimate of the link's rate wavers, so credit is taken back only well beyond the budget.
        let Pool { given, budget } = *self.pool(old.is_local);
        if known >= block && old.is_local == is_local && given <= budget + budget / 2 {
            return None;
        }
        self.revoke(link);
        let pool = self.pool(is_local);
        let wanted = match is_local {
            true => block.saturating_mul(LOCAL_BLOCKS).min(LOCAL_BYTES),
            false => (pool.budget / sources.max(1)).max(block).min(SENDER_WINDOW),
        };
        let possible = wanted.min(pool.budget.saturating_sub(pool.given));
        let new = if possible >= block { possible } else { 0 };
        pool.given += new;
        self.senders.extend((new > 0).then_some((link, Account { bytes: new, is_local, incarnation })));
        (new != known).then_some(new)
    }

    /// Returns whether it had any.
    pub fn revoke(&mut self, link: Link) -> bool {
        self.senders.remove(&link).inspect(|it| self.pool(it.is_local).given -= it.bytes).is_some()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::model::block::Key;
    use crate::model::view::RunId;

    const BLOCK: usize = 400_000;
    const SOURCES: usize = 171;

    fn label(len: usize) -> Label {
        Label { len, ..Label::new(RunId(1), Key::Input { frame: 0, source: 0 }, Incarnation(1), &[]) }
    }

    /// Has each source send a block over a link of this rate. Returns how many are told of a change.
    fn frame(credits: &mut Credits, rate: Option<f64>) -> usize {
        credits.set_budgets(1 << 30, rate);
        (0..SOURCES as u64)
            .filter_map(|it| credits.review(Link::Caller(it), label(BLOCK), false, SOURCES))
            .count()
    }

    #[test]
    fn what_may_come_unasked_follows_the_rate_of_the_link() {
        let mut credits = Credits::default();
        assert_eq!([None, Some(320e6), Some(250e6)].map(|rate| frame(&mut credits, rate)), [0, 20, 0]);
        assert_eq!((frame(&mut credits, Some(32e6)), credits.remote.given), (17, 3 * BLOCK));
        (0..SOURCES as u64).for_each(|it| _ = credits.revoke(Link::Caller(it)));
        assert_eq!(credits.bytes(), 0);
    }

    #[test]
    fn only_a_source_beside_the_node_gets_credit_for_wide_blocks() {
        let mut credits = Credits::default();
        credits.set_budgets(1 << 30, Some(1e10));
        assert_eq!(credits.review(Link::Caller(0), label(4 << 20), false, 1), None);
        assert_eq!(credits.review(Link::Caller(0), label(4 << 20), true, 1), Some(LOCAL_BYTES));
    }
}
