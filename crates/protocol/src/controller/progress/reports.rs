//! The last report of each client, found by its link or by the subscription that it reads.
//!
//! Ticks and queries look up the reader of every subscription. Anybody with `read` can have a thousand of each, so that
//! must not be a search.

use std::collections::{BTreeMap, BTreeSet};

use retune_graph::StreamId;

use crate::wire::report::{ClientReport, ConsumerReport};
use crate::{Link, Time, ViewVersion};

/// A consumer's last report, and the stream that it reads.
pub type Reader<'a> = (&'a ConsumerReport, StreamId);

/// The last report of one client.
pub struct Client {
    pub heard: Time,
    /// Of the view that it had then.
    pub version: ViewVersion,
    /// Whether it was checking a program.
    pub is_checking: bool,
    pub report: ClientReport,
    /// Whether it is a consumer whose reports have shown it getting answers.
    pub has_advanced: bool,
}

#[derive(Default)]
pub struct ClientReports {
    by_link: BTreeMap<Link, Client>,
    by_subscription: BTreeMap<String, BTreeSet<Link>>,
}

fn subscription(client: &Client) -> Option<&String> {
    match &client.report {
        ClientReport::Consumer(consumer) => Some(&consumer.subscription),
        _ => None,
    }
}

impl ClientReports {
    pub fn get(&self, link: &Link) -> Option<&Client> {
        self.by_link.get(link)
    }

    /// In the order of their links.
    pub fn values(&self) -> impl Iterator<Item = &Client> + Clone {
        self.by_link.values()
    }

    /// The same, each with its link.
    pub fn iter(&self) -> impl Iterator<Item = (Link, &Client)> {
        self.by_link.iter().map(|(&link, client)| (link, client))
    }

    /// Those that name this subscription, in the same order.
    pub fn readers(&self, name: &str) -> impl Iterator<Item = &Client> {
        self.by_subscription.get(name).into_iter().flatten().map(|link| &self.by_link[link])
    }

    pub fn insert(&mut self, link: Link, client: Client) {
        self.remove(&link);
        if let Some(name) = subscription(&client) {
            self.by_subscription.entry(name.clone()).or_default().insert(link);
        }
        self.by_link.insert(link, client);
    }

    pub fn remove(&mut self, link: &Link) {
        let Some(client) = self.by_link.remove(link) else { return };
        if let Some(name) = subscription(&client)
            && let Some(links) = self.by_subscription.get_mut(name)
        {
            links.remove(link);
            if links.is_empty() {
                self.by_subscription.remove(name);
            }
        }
    }
}
