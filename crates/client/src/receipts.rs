//! Watching a source from another task.

use std::convert::Infallible;
use std::sync::Arc;

use bytes::Bytes;
use retune_protocol::Source as StateMachine;
use retune_protocol::supply::{OrderId, Sending};

use crate::driver::Driver;
use crate::packers::Room;
use crate::source::sound;
use crate::{Error, Result};

/// How far a source's tokens are synced on two nodes. Another task can watch this while the source sends.
#[derive(Clone)]
pub struct Receipts(pub(crate) Arc<Driver<StateMachine>>, pub(crate) Arc<Room>);

impl Receipts {
    /// See [`Source::set_gathering`](crate::Source::set_gathering).
    pub(crate) fn set_gathering(&self, is_gathering: bool) {
        self.0.act(|source| source.set_gathering(is_gathering));
    }

    /// Leaves a note with the nodes for the slice's later sources. It needs no controller, and waits for nothing.
    pub(crate) fn leave_handover(&self, note: Bytes) {
        self.0.act(|source| source.leave_handover(note));
    }

    /// Waits until the last such note is safe.
    pub(crate) async fn handed_over(&self) -> Result<()> {
        self.0.until_seen(|source| Ok(sound(source)?.is_handed_over().then_some(()))).await
    }

    /// Every token before this is safe.
    pub fn acknowledged(&self) -> u64 {
        self.0.look(StateMachine::acknowledged)
    }

    /// See [`StateMachine::sending`].
    pub(crate) fn sending(&self, order: OrderId) -> Option<Sending> {
        self.0.look(|source| source.sending(order))
    }

    /// The first token of the source's successor, once it has one.
    pub fn end_of_turn(&self) -> Option<u64> {
        self.0.look(StateMachine::end_of_turn)
    }

    /// Ends the source as if its slice had been taken, from any thread. What it had not had acknowledged may be dropped.
    pub fn abandon(&self) {
        self.0.act(StateMachine::abandon);
    }

    /// Why the source can no longer go on, if it cannot.
    pub fn failure_so_far(&self) -> Option<Error> {
        self.0.look(|source| sound(source).err())
    }

    /// Waits until the source can no longer go on, and says why.
    pub async fn failure(&self) -> Error {
        let Err(error) = self.0.until(|source| sound(source).map(|_| None::<Infallible>)).await;
        error
    }

    /// Waits until the source can take another frame.
    pub async fn room(&self) -> Result<()> {
        self.0.until_seen(|source| Ok(self.1.is_left(sound(source)?).then_some(()))).await
    }

    /// Waits until token number `token` is acknowledged, and returns how many are.
    pub async fn beyond(&self, token: u64) -> Result<u64> {
        self.reach(token.saturating_add(1)).await
    }

    /// Waits until `count` tokens are acknowledged, and returns how many are.
    pub async fn reach(&self, count: u64) -> Result<u64> {
        self.0
            .until_seen(|source| match source.acknowledged() {
                acknowledged if acknowledged >= count => Ok(Some(acknowledged)),
                _ => sound(source).map(|_| None),
            })
            .await
    }
}
