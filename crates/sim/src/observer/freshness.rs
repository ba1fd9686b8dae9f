//! Checks that no answer is older than its request: a client is never told of a view that somebody had seen superseded
//! before the client asked.

use std::collections::BTreeMap;

use retune_protocol::request::Reply;
use retune_protocol::{Message, ViewVersion};

use super::{Observer, Promise};
use crate::process::Pid;

#[derive(Default)]
pub struct Freshness {
    /// The newest version that any controller has shown to anybody.
    shown: ViewVersion,
    /// What that was when each client made each request, or with no number, asked for its first view.
    asked: BTreeMap<(Pid, Option<u64>), ViewVersion>,
    /// The last version that each controller sent to each client.
    sent: BTreeMap<(Pid, Pid), ViewVersion>,
}

impl Observer {
    pub fn client_says(&mut self, client: Pid, message: &Message) {
        let id = match message {
            Message::Watch { have, .. } if have.version == ViewVersion(0) => None,
            Message::Request { id, .. } => Some(*id),
            _ => return,
        };
        self.freshness.asked.entry((client, id)).or_insert(self.freshness.shown);
    }

    /// `client` is `None` for any other caller.
    pub fn controller_says(&mut self, controller: Pid, client: Option<Pid>, message: &Message) {
        let Freshness { shown, asked, sent } = &mut self.freshness;
        if let Message::Update(update) = message {
            *shown = update.head.version.max(*shown);
            sent.extend(client.map(|client| ((controller, client), update.head.version)));
        }
        let id = match message {
            Message::Update(update) if update.since == ViewVersion(0) => None,
            Message::Reply { reply, .. } if matches!(&**reply, Ok(Reply::Status(it)) if !it.confirmed) => {
                return;
            }
            Message::Reply { id, .. } => Some(*id),
            _ => return,
        };
        if let Some(client) = client
            && let (Some(&due), Some(&given)) = (asked.get(&(client, id)), sent.get(&(controller, client)))
            && given < due
        {
            let what =
                format!("process {client} was answered from version {given}, and had asked after {due}");
            self.violate(Promise::FreshAnswers, what);
        }
    }
}
